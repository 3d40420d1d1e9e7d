// Package suspend tells a process that its machine is about to be suspended, and holds that up until the process is ready.
package suspend

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/coreos/go-systemd/v22/login1"
)

// Watch calls before ahead of each suspend that systemd makes, and after whenever none is under way. It returns nil when ctx ends, or at once
// if the kernel cannot suspend. After an error nobody is watching.
func Watch(ctx context.Context, why string, before, after func()) error {
	if states, err := os.ReadFile("/sys/power/state"); errors.Is(err, os.ErrNotExist) || err == nil && len(bytes.TrimSpace(states)) == 0 {
		return nil
	}
	logind, err := login1.New()
	if err != nil {
		return fmt.Errorf("reach systemd-logind: %w", err)
	}
	defer logind.Close()
	defer context.AfterFunc(ctx, logind.Close)()
	signals := logind.Subscribe("PrepareForSleep")
	await := func(begins bool) (connected bool) {
		for signal := range signals {
			if signal.Name == "org.freedesktop.login1.Manager.PrepareForSleep" && len(signal.Body) == 1 && signal.Body[0] == begins {
				return true
			}
		}
		return false
	}
	for connected := true; connected; {
		delay, err := logind.Inhibit("sleep", "Shoal", why, "delay")
		if err != nil && ctx.Err() == nil {
			return fmt.Errorf("have systemd-logind delay a suspend: %w", err)
		} else if err != nil {
			break
		}
		after() // Another suspend would now wait.
		if connected = await(true); connected {
			before()
		}
		_ = delay.Close() // The suspend then goes on.
		connected = connected && await(false)
	}
	if ctx.Err() != nil {
		return nil
	}
	return errors.New("the connection to systemd-logind has ended")
}
