package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/trees"
)

func immutableCommand() *cobra.Command {
	var target reach
	var whenReadOnly bool
	cmd := &cobra.Command{
		Use:   "immutable PATH",
		Short: "Make a file or a tree immutable, for good",
		Long: `Make a file or a tree immutable, for good.

Nobody can change it afterwards, not even root, so workers read it at the speed of their page cache. PATH itself can still
be renamed. A lone file can be removed or replaced, and a tree only by shoal rm. You must be root or own all of it.

PATH is either inside a mount on this machine, or starts at the file system's root. If the command is interrupted, run it again.`,
		Example: `  shoal immutable /software/houdini-20.5 --addr store1:7460 --credential /etc/shoal/client.pem
  shoal immutable /shows/reef/textures --when-read-only --dir /tmp/farm`,
		Args: takes("PATH"),
		RunE: func(cmd *cobra.Command, args []string) error {
			credential, err := target.clientCredential(cmd)
			if err != nil {
				return err
			}
			user, err := commandUser()
			if err != nil {
				return err
			}
			var mutable []string
			outcome := "%q is immutable.\n"
			if whenReadOnly {
				outcome = "Files in %q become immutable once they are closed and have no write permission.\n"
			}
			err = withProgress(cmd.Context(), cmd, func(ctx context.Context, show func(string)) error {
				show("reaching the cluster")
				inner, err := dialClient(ctx, fsclient.Options{Addrs: target.addrs, Credential: credential})
				if err != nil {
					return err
				}
				defer inner.Close()
				finder := trees.NewJob(inner, user)
				if args, err = locateWith(ctx, finder, credential, args...); err != nil {
					return err
				}
				top, snapshot, err := finder.Find(ctx, args[0])
				if err != nil {
					return explainNotImmutable(err)
				} else if snapshot != 0 {
					return errors.New("a snapshot cannot be changed: name a path in the live tree")
				} else if top.Type == syscall.S_IFLNK { // What cannot be undone is not done by way of a link.
					return fmt.Errorf("%q is a symbolic link: give the path that it leads to", args[0])
				}
				dir, _, err := finder.Find(ctx, path.Dir(path.Join("/", args[0])))
				if err != nil {
					return explainNotImmutable(err)
				}
				ctx, stop := context.WithCancel(ctx)
				defer stop()
				go func() {
					for clock.Sleep(ctx, time.Second/2) == nil {
						show(fmt.Sprintf("about %s files are done, and must then reach the bucket", humanize.Comma(int64(inner.Stats().Requests))))
					}
				}()
				if whenReadOnly {
					mutable, err = inner.PublishTree(ctx, user, top.Ino)
				} else {
					err = inner.MakeImmutable(ctx, user, top.Ino)
				}
				if err == nil {
					err = inner.StorePath(ctx, dir.Ino)
				}
				if below, is := errors.AsType[*fs.PathError](err); is {
					below.Path = path.Join(args[0], below.Path)
				}
				return explainNotImmutable(err)
			})
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), outcome, path.Clean(args[0]))
				for _, file := range mutable {
					fmt.Fprintf(cmd.ErrOrStderr(), "%q is read-only, but stays mutable: its maker may still have it open, or it has lost a write.\n", path.Join(args[0], file))
				}
			}
			return err
		},
	}
	target.addNodeFlags(cmd, "a client")
	cmd.Flags().BoolVar(&whenReadOnly, "when-read-only", false, "leave the folders as they are, and make each file below PATH immutable "+
		"once it is closed and has no write permission, now and in future")
	return addTimeout(cmd, 0)
}

func explainNotImmutable(err error) error {
	switch {
	case errors.Is(err, syscall.EPERM):
		return fmt.Errorf("%w: only its owner can do that, or root with a credential that does not squash root", err)
	case errors.Is(err, syscall.EINVAL):
		return fmt.Errorf("%w: the root cannot be immutable, so name a file or a folder in it", err)
	case errors.Is(err, syscall.EBUSY):
		return fmt.Errorf("%w: a clone or a removal is at work there. Let it end, or give what it has left to `shoal rm`, and run the command again", err)
	case errors.Is(err, syscall.EIO):
		return fmt.Errorf("%w: if that file has lost a write, write it again or accept it with `truncate -s +0`, and run the command again", err)
	case errors.Is(err, syscall.EAGAIN):
		return fmt.Errorf("%w: files or folders keep being moved, so some may have been missed. Run the command again", err)
	case errors.Is(err, syscall.EROFS):
		return fmt.Errorf("%w: use a credential that may write", err)
	case errors.Is(err, syscall.ENOENT):
		return fmt.Errorf("%w: give a path inside a mount, or from the file system's root", err)
	}
	return err
}
