package bench

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/bench/target"
)

// slowFolder is a chain of folders, in which each call takes 5 s.
type slowFolder struct{ target.FS }

func (slowFolder) List(dir string) ([]target.Entry, error) {
	if time.Sleep(5 * time.Second); len(dir) > 20 {
		return nil, nil
	}
	return []target.Entry{{Name: "d", IsDir: true}}, nil
}

func (slowFolder) Remove(string) error {
	time.Sleep(5 * time.Second)
	return nil
}

func TestAnInterruptedRunTidiesUpUnlessItsCallsHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, interrupt := context.WithCancel(t.Context())
		interrupt()
		where, console := siteFlags{mountPoints: []string{"/unused"}}, newConsole(io.Discard)
		began := time.Now()
		err := where.visit(ctx, console, func(s *site) error { return s.removeTree(ctx, console, slowFolder{}, "run") })
		if took := time.Since(began); err != nil || took < 3*stuckAfter {
			t.Errorf("a slow removal has ended after %v with %v", took, err)
		}
		began = time.Now()
		err = where.visit(ctx, console, func(*site) error {
			<-t.Context().Done()
			return nil
		})
		if took := time.Since(began); !errors.Is(err, errInterrupted) || took > stuckAfter {
			t.Errorf("a run that hangs has ended after %v with %v", took, err)
		}
	})
}
