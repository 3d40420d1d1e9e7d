package mount_test

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

func TestAFileIsOpenedAndMappedWhileItIsBeingCreated(t *testing.T) {
	seenAndUnseen(t, func(t *testing.T, _, b folder) {
		for i := range 200 {
			name := fmt.Sprint(i)
			var racer errgroup.Group
			var reader *os.File
			racer.Go(func() (err error) {
				for err = os.ErrNotExist; errors.Is(err, os.ErrNotExist) && !t.Failed(); {
					reader, err = os.Open(b.path(name))
				}
				return err
			})
			writer := b.open(name, os.O_WRONLY|os.O_CREATE)
			must(t, racer.Wait())
			writeAt(t, writer, 0, "old")
			pages, err := unix.Mmap(int(reader.Fd()), 0, 6, unix.PROT_READ, unix.MAP_PRIVATE)
			must(t, err)
			wantEqual(t, "the mapping", string(pages[:3]), "old")
			writeAt(t, writer, 0, "longer")
			wantEqual(t, "the mapping", string(pages), "longer")
			must(t, errors.Join(unix.Munmap(pages), reader.Close(), writer.Close()))
		}
	})
}
