package mount

import (
	"context"
	"reflect"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/kernelsize"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// The reply to a chmod lands between the start of a size push and its GETATTR, before anything has raised the size.
func TestNoDictationRaisesTheSize(t *testing.T) {
	const thread, old, appended = 7, 24, 48
	n := new(node)
	n.size, n.clear = kernelsize.Known[fileChange](old, 1), true
	n.expectLanding(&fileChange{op: fusedev.Setattr, setsSize: true}, new(fsop.Attr))
	n.size.Learn(appended, 2, 0)
	n.sizePush = &sizePush{Push: n.size.BeginPush(), thread: thread}
	if n.landed(); n.dictates(thread) {
		t.Error("a reply may raise the size")
	}
	raise, _ := n.size.Growth()
	if n.size.RaiseShown(raise); !n.dictates(thread) {
		t.Error("a reply may not set a size that has been raised")
	}
}

// endlessLease stands for one that has been renewed.
func endlessLease() *fsclient.Tenure {
	tenure := new(fsclient.Tenure)
	(*atomic.Int64)(reflect.ValueOf(tenure).Elem().FieldByName("until").Addr().UnsafePointer()).Store(int64(never))
	return tenure
}

// The kernel's clearing waits for the page of a fill that was held in a lapse. The lease is back, and nobody has been woken.
func TestADropAClearingAndAFillDoNotWaitForEachOther(t *testing.T) {
	for name, outlasted := range map[string]bool{"the first drop": false, "a later drop": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				fs, n, f := &openFiles{services: &services{ctx: ctx}}, new(node), &fill{to: pageSize}
				fs.pages = pages{services: fs.services, watchdog: &fs.watchdog, stopping: &fs.stopping}
				n.size.BecomeTooLarge()
				n.used, n.barred, n.sizePush = true, 1, &sizePush{Push: n.size.BeginPush(), leased: true, blocked: true, outlasted: outlasted}
				go func() {
					if fs.pages.underLease(ctx, n, f, func() error { return nil }, func() {}) == nil {
						n.mu.Lock()
						defer n.mu.Unlock()
						n.sizePush = nil
						n.wake()
					}
				}()
				synctest.Wait()
				n.mu.Lock()
				defer n.mu.Unlock()
				n.readLease, n.sizeLease = endlessLease(), endlessLease()
				if fs.pages.awaitFills(n); ctx.Err() != nil {
					t.Fatal("the drop waits for good")
				}
				if n.clearing() != outlasted {
					t.Errorf("whether the drop has passed the clearing is %v", n.clearing())
				}
			})
		})
	}
}
