package cli

import (
	"context"
	"fmt"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/server/node"
)

const (
	leastMountMemory = 128 << 20
	// programBytes is about what the program's own pages and the ledger take, which the collector does not count.
	programBytes = 40 << 20
)

// limitNodeMemory sizes a node's caches and tables for a limit, or if that is zero for its machine or cgroup.
func limitNodeMemory(limit int64, o *node.Options) error {
	if limit == 0 {
		machine, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
		if err != nil {
			return fmt.Errorf("the machine's memory is unknown, so give --max-memory: %w", err)
		}
		limit = int64(machine)
	} else if least := o.Cache.MemoryBytes + node.LeastMemory; limit < least {
		return fmt.Errorf("this node needs a --max-memory of at least %s: that is %s more than its --cache-memory", formatSize(least), formatSize(node.LeastMemory))
	}
	heap := min(limit-limit/8, debug.SetMemoryLimit(-1)) // which is GOMEMLIMIT
	debug.SetMemoryLimit(heap)
	o.FitMemory(heap)
	return nil
}

// limitMountMemory has the collector keep to a limit, unless that is zero, and fits the mount's caches under it.
func limitMountMemory(cmd *cobra.Command, limit int64, o *mount.Options) error {
	if err := checkMountMemory(cmd, limit, o.Client.CacheBytes); err != nil || limit == 0 {
		return err
	}
	o.Client.CacheBytes, o.InodeBytes, o.WriteBytes = min(o.Client.CacheBytes, limit/3), limit/8, limit/4
	debug.SetMemoryLimit(limit - programBytes)
	go yieldToLiveHeap(cmd.Context(), limit-programBytes)
	return nil
}

func checkMountMemory(cmd *cobra.Command, limit, cache int64) error {
	switch {
	case limit == 0:
	case limit < leastMountMemory:
		return fmt.Errorf("a mount needs a --max-memory of at least %s", formatSize(leastMountMemory))
	case cache > limit/3 && cmd.Flags().Changed("cache-memory"):
		return fmt.Errorf("--cache-memory does not fit under --max-memory: give at most %s, or leave it out", formatSize(limit/3))
	}
	return nil
}

// yieldToLiveHeap raises the collector's limit while more than that cannot be freed. It would otherwise run without end.
func yieldToLiveHeap(ctx context.Context, limit int64) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for grid := (clock.System{}).Grid(); grid.Sleep(ctx, time.Second) == nil; {
		metrics.Read(live)
		debug.SetMemoryLimit(max(limit, int64(live[0].Value.Uint64())*4/3))
	}
}
