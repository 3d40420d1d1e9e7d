//go:build race

package wire

import "sync/atomic"

var transfers atomic.Uint64

// orderForRaceDetector shows that sending comes before receiving, as syscall.Write and syscall.Read do.
func orderForRaceDetector() { transfers.Add(1) }
