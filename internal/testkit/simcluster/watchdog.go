package simcluster

import (
	"fmt"
	"runtime/debug"
	"time"
)

// Watchdog ends the process, with every goroutine's stack, unless stop is called within a span of virtual time. A bubble in
// which something hangs while a ticker runs is no deadlock, so it would otherwise spin until the test's own timeout.
func Watchdog(what string, span time.Duration) (stop func() bool) {
	return time.AfterFunc(span, func() {
		debug.SetTraceback("all")
		panic(fmt.Sprintf("%s has not ended after %v of virtual time", what, span))
	}).Stop
}
