package keeper

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// conductVariable tells the servers what to do once they are late.
const conductVariable = "SHOAL_TEST_SERVER"

func TestMain(m *testing.M) {
	if !Started() {
		m.Run()
		return
	}
	ctx, stop := signal.NotifyContext(context.Background(), unix.SIGTERM)
	defer stop()
	link, err := Inherit()
	if err != nil {
		panic(err)
	}
	ending, err := link.TakeOver(ctx)
	if err != nil {
		panic(err)
	}
	link.Mounted(os.Stdin)
	if os.Getenv(conductVariable) == "die" && ending != None {
		_ = unix.Kill(os.Getpid(), unix.SIGKILL) // it cannot fail
	}
	link.Serving()
	if conduct := os.Getenv(conductVariable); conduct == "save" || conduct == "dawdle" {
		stopSlowly(ctx, link, conduct == "save")
		return
	}
	if ending == None {
		link.Renew(now())
		if os.Getenv(conductVariable) == "stop" {
			_ = unix.Kill(os.Getpid(), unix.SIGSTOP) // it cannot fail
		}
		for ctx.Err() == nil {
			continue
		}
	}
	<-ctx.Done()
	link.End(nil)
}

// keepLateServer returns how many servers there have been, some time after the first has missed its deadline.
func keepLateServer(t *testing.T, conduct string) (servers int) {
	t.Setenv(conductVariable, conduct)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	lapses := 0
	err := Run(ctx, Options{
		Files: map[string]*os.File{}, Output: os.Stderr, Log: slog.New(slog.DiscardHandler),
		Serving: func(int) {
			if servers++; servers > 1 {
				stop()
			}
		},
		Lapse: func(*os.File, bool) {
			if lapses++; conduct != "stop" {
				time.AfterFunc(3*stillFor, stop)
			}
		},
	})
	if err != nil || lapses == 0 {
		t.Errorf("the keeper dropped the pages %d times, and ended with %v", lapses, err)
	}
	return servers
}

func TestALateServerThatStillRunsOnlyLosesItsPages(t *testing.T) {
	if servers := keepLateServer(t, "run"); servers != 1 {
		t.Errorf("there were %d servers", servers)
	}
}

func TestALateServerThatStandsStillIsReplaced(t *testing.T) {
	if servers := keepLateServer(t, "stop"); servers != 2 {
		t.Errorf("there were %d servers", servers)
	}
}

func TestAKeeperThatGivesUpHoldsTheDeviceWhileAChangeIsInDoubt(t *testing.T) {
	t.Setenv(conductVariable, "die")
	const inDoubtFor = 2 * time.Second
	var died time.Time
	err := Run(t.Context(), Options{
		Files: map[string]*os.File{}, Output: os.Stderr, Log: slog.New(slog.DiscardHandler), InDoubtFor: inDoubtFor,
		Serving: func(pid int) { _ = unix.Kill(pid, unix.SIGKILL) }, // only the first comes so far
		Lapse:   func(*os.File, bool) { died = time.Now() },
	})
	if held := time.Since(died); err == nil || !strings.Contains(err.Error(), "in a row") || held < inDoubtFor {
		t.Errorf("the keeper ended with %v, %v after its last server", err, held)
	}
}

const testPatience = 2 * time.Second

func stopSlowly(ctx context.Context, link *Link, saves bool) {
	<-ctx.Done()
	for range 30 {
		if time.Sleep(testPatience / 20); saves {
			link.Saving()
		}
	}
	link.End(nil)
}

func TestAStopMayLastForAsLongAsItSaves(t *testing.T) {
	defer func(was time.Duration) { stopWithin = was }(stopWithin)
	stopWithin = testPatience
	for conduct, fails := range map[string]bool{"save": false, "dawdle": true} {
		t.Setenv(conductVariable, conduct)
		ctx, stop := context.WithCancel(t.Context())
		err := Run(ctx, Options{
			Files: map[string]*os.File{}, Output: os.Stderr, Log: slog.New(slog.DiscardHandler),
			Serving: func(int) { stop() }, Lapse: func(*os.File, bool) {},
		})
		if stop(); (err != nil) != fails {
			t.Errorf("the stop of a server that is told to %s gave %v", conduct, err)
		}
	}
}
