package mount

import (
	"log/slog"

	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
)

// MappingOptions allows more shared mappings than a mount does by default. Each has a price, which its flag in package cli gives.
type MappingOptions struct {
	// Writable allows every shared mapping, from Linux 6.6 on. It counts only for the process that mounts.
	Writable bool
	// PageCache has read-only opens use the page cache, if they could not be mapped shared otherwise.
	PageCache bool
}

// sharing says which shared mappings a mount allows. The kernel refuses the others with ENODEV (fuse_file_mmap in
// fs/fuse/file.c). Private mappings always work.
type sharing int

const (
	sharesNothing sharing = iota
	sharesCached          // those of read-only descriptors, whose reads go through the page cache too
	sharesBacked          // the same, by backing files, so that reads stay direct
	sharesAll
)

// sharingOn goes by what the connection has agreed with the kernel, since a restart of the mount cannot change that.
func (o MappingOptions) sharingOn(conn *fusedev.Conn, backed bool) sharing {
	switch {
	case conn.MapsDirect():
		return sharesAll
	case backed:
		return sharesBacked
	case o.PageCache:
		return sharesCached
	}
	return sharesNothing
}

// announce logs what the mount refuses, and each way in which that differs from what was asked for.
func (s sharing) announce(asked MappingOptions, log *slog.Logger) {
	const forWritable = "--writable-mappings allows all, from Linux 6.6 on"
	switch s {
	case sharesNothing:
		log.Warn("shared mappings of the tree's files fail with ENODEV, and private ones work: " +
			"root's mount on Linux 6.9 or later allows those of files that are open read-only, and so does --page-cache; " + forWritable)
	case sharesCached, sharesBacked:
		log.Info("shared mappings of files that are open for writing fail with ENODEV: " + forWritable)
	case sharesAll:
		if !asked.Writable {
			log.Warn("writable shared mappings stay allowed, as they were when the tree was mounted: unmount, and mount again, to refuse them")
		}
	}
	if asked.Writable && s != sharesAll {
		log.Warn("--writable-mappings has no effect: it needs Linux 6.6 or later, and must be given when the tree is mounted")
	}
	if asked.PageCache && s != sharesCached {
		log.Info("--page-cache has no effect, since read-only shared mappings work without it")
	}
}
