// Package client reads and writes a Shoal file system without mounting it. It is shaped like package os.
//
//	fsys, err := client.Dial(ctx, client.Options{Addrs: []string{"10.0.0.1:7460"}, CredentialFile: "client.pem"})
//	if err != nil {
//		return err
//	}
//	defer fsys.Close()
//	err = fsys.WriteFile("/show/notes.txt", []byte("approved\n"), 0o644)
//
// # Guarantees
//
// When a change returns, it is stored in two zones, and every client and mount sees it. So there is nothing to flush,
// and [File.Sync] only checks that no salvage has undone it. A read or write of up to 1 MiB is atomic; a longer one is made
// in pieces of that size, and no other append comes between those of an append. A file that is removed or replaced stays
// readable through a [File] that is open on it.
//
// Names, attributes and data are cached under leases that the cluster revokes before it changes them. A cache hit sends
// no message, and is never out of date.
//
// # Waiting and errors
//
// Calls wait while nodes join, leave or fail, for as long as it takes. To set a limit, use [FS.WithContext]. When a
// cancelled change returns, it has either happened or never will. If the cluster does not answer, that takes up to 6.2 s.
// A write of over 1 MiB may have happened in part, and returns its count. An append that has begun to land goes on,
// unless a piece takes over 3 s.
//
// Errors are of type [*fs.PathError], or [*os.LinkError] where there are two paths. They wrap a [syscall.Errno], so
// errors.Is works with [fs.ErrNotExist] and the like; or the context's error; or [fs.ErrClosed].
//
// # Paths and users
//
// Paths are separated by slashes and start at the root of the file system, with or without a leading slash. So do the
// targets of absolute symbolic links. Permissions are checked as on Linux, for the user of this process or the one given
// to [FS.WithUser]. As with NFS, whoever holds a credential is trusted to say who its users are.
package client
