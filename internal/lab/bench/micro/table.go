package micro

import (
	"fmt"
	"os"
	"slices"

	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
)

var (
	writeRow = Workload{Name: "write", About: "4 KiB write to an open file", Group: Calls, HasFloor: true, threads: 1, run: smallWrites}
	mkdirRow = Workload{Name: "mkdir", About: "mkdir", Group: Calls, threads: 1, files: 20_000, run: mkdirs}
	statRow  = Workload{Name: "stat", About: "warm stat, depth 8", Group: Calls, threads: 1, run: warmStat}
	missRow  = Workload{Name: "miss", About: "warm failed look-up, depth 8", Group: Calls, threads: 1, run: warmMiss}
	openRow  = Workload{Name: "open-read", About: "warm open, 64 KiB read, close", Group: Calls, threads: 1, run: warmRead}
	tileRow  = Workload{Name: "tile", About: "warm read of 4 to 16 KiB, anywhere in an open file", Group: Calls, threads: 1, run: warmTiles}
	listRow  = Workload{Name: "ls-l", About: "warm listing of 200 files, and a stat of each", Group: Calls, threads: 1, run: warmListing}

	firstStatRow = Workload{Name: "first-stat", About: "first stat of another mount's file", Group: Calls, TwoViews: true, threads: 1, files: 2000, run: firstStat}
	createRow    = Workload{Name: "create", About: "create, 4 KiB, fsync, rename", Group: Calls, threads: 1, files: 100_000, run: creates(false)}
	createRates  = []Workload{
		{Name: "create-own", About: "create, 4 KiB, fsync, rename; a directory for each thread", threads: 64, files: 100_000, run: creates(false)},
		{Name: "create-shared", About: "create, 4 KiB, fsync, rename; one directory", threads: 64, files: 100_000, run: creates(true)},
	}

	frameRows = []Workload{
		{Name: "frames-sync", About: "8 MiB frames in 64 KiB writes, O_SYNC", Group: Streams, threads: 16, run: frames(frameSize, pieceSize, os.O_SYNC)},
		{Name: "frames-fsync", About: "8 MiB frames in 64 KiB writes, one fsync", Group: Streams, threads: 16, run: frames(frameSize, pieceSize, 0)},
	}
	largeWriteRow = Workload{Name: "large-write", About: "64 MiB files in 1 MiB writes, one fsync", Group: Streams, threads: 1, run: frames(largeSize, referee.MaxPiece, 0)}
	firstReadRow  = Workload{Name: "first-read", About: "first sequential read of another mount's 64 MiB file", Group: Streams, TwoViews: true, threads: 1, run: firstRead}
)

// All returns the workloads that are compared with other file systems. The light ones come first, before there is much to flush.
func All() []Workload {
	return slices.Concat(
		aloneAndWith(16, writeRow, createRow, mkdirRow, statRow, missRow, openRow, tileRow, listRow), []Workload{firstStatRow},
		sourceTreeRows(), createRates, Loads(), frameRows, aloneAndWith(8, largeWriteRow, firstReadRow),
	)
}

// Basics returns those of All that have commands of their own, but for the loads.
func Basics() []Workload {
	return slices.Concat([]Workload{statRow, missRow, firstStatRow, createRow, openRow, firstReadRow}, createRates, frameRows)
}

// aloneAndWith follows each workload with one that has so many threads on one mount.
func aloneAndWith(threads int, alone ...Workload) (both []Workload) {
	for _, w := range alone {
		many := w
		many.Name, many.threads, many.oneMount, many.HasFloor = fmt.Sprint(w.Name, "-", threads), threads, true, false
		both = append(both, w, many)
	}
	return both
}
