#!/usr/bin/env bash
# Runs a simulated test so that it repeats exactly, by building it with a patched copy of Go 1.26's runtime.
# docs/internals/testing.md explains its use and its limits.
set -euo pipefail

usage() {
	cat <<'END'
Usage: replay.sh [-s SCHEDULE] [-n RUNS] [-o PROGRAM] PACKAGE TEST [the test's own flags]

  -s SCHEDULE  a number that chooses the order of goroutines and every random draw (default 1)
  -n RUNS      run the test so many times, and compare the runs instead of printing them (default 1)
  -o PROGRAM   keep the test program there, for a debugger or for a search through many schedules

It exits with 1 if the test fails, and with 3 if two runs differ.

Example: internal/testkit/replay.sh -n 2 ./internal/testkit/simulation TestSeeds -seeds 2-2
END
}

schedule=1 runs=1 program=
while getopts s:n:o:h option; do
	case $option in
	s) schedule=$OPTARG ;;
	n) runs=$OPTARG ;;
	o) program=$(realpath "$OPTARG") ;;
	h) usage && exit 0 ;;
	*) usage >&2 && exit 2 ;;
	esac
done
shift $((OPTIND - 1))
if (($# < 2)) || [[ ! $schedule =~ ^[0-9]{1,9}$ || ! $runs =~ ^[1-9][0-9]*$ ]]; then
	usage >&2
	exit 2
fi
package=$1 test=$2
shift 2

sources=$(go env GOROOT)/src
dir=$(mktemp -d)
trap 'rm -r "$dir"' EXIT
program=${program:-$dir/test}

# patch FILE EDIT... applies sed commands to a copy of one of Go's own files. Each command must change something.
entries=()
patch() {
	local file=$1 copy=$dir/${1//\//_} edit
	shift
	cp --no-preserve=mode "$sources/$file" "$copy"
	for edit; do
		sed -i.before "$edit" "$copy"
		if cmp -s "$copy" "$copy.before"; then
			echo "replay.sh was written for Go 1.26, and this edit does not fit this release's $file: $edit" >&2
			exit 2
		fi
	done
	entries+=("\"$sources/$file\":\"$copy\"")
}

# Inside a bubble, maps, select, timers, math/rand and crypto/rand all draw from one stream, which the schedule starts.
patch runtime/rand.go \
	's|^\tglobalRand.state.Init(\*seed)|clear(seed[:]); &|' \
	's|^func rand() uint64 {|& if b := getg().bubble; b != nil { b.drawn += 0xa0761d6478bd642f; hi, lo := math.Mul64(b.drawn, b.drawn^0xe7037ed1a0b428db); return hi ^ lo }|'
patch runtime/select.go 's|cheaprandn(uint32(norder + 1))|randn(uint32(norder + 1))|'
patch runtime/time.go 's|t.rand = cheaprand()|t.rand = rand32()|'
patch crypto/internal/sysrand/rand.go \
	's|^import (|& "math/rand/v2"|' \
	's|^func Read(b \[\]byte) {|& for i := range b { b[i] = byte(rand.Uint32()) }; return|'

# A context cancels its children in the order of their births. Go keeps them in a map, whose order follows their addresses.
patch context/context.go \
	's|^import (|& "maps"; "slices"|' \
	's|^type cancelCtx struct {|& born int|' \
	's|map\[canceler\]struct{}|map[canceler]int|' \
	's|p.children\[child\] = struct{}{}|p.born++; p.children[child] = p.born|' \
	's|for child := range c.children {|for _, child := range slices.SortedFunc(maps.Keys(c.children), func(a, b canceler) int { return c.children[a] - c.children[b] }) {|'

# No goroutine is pre-empted. Each switch to a goroutine of the bubble enters a fingerprint, which is printed at its end.
patch runtime/proc.go \
	's|^func retake(now int64) uint32 {|& if gomaxprocs == 1 { return 0 }|' \
	's|^func execute(gp \*g, inheritTime bool) {|& if b := gp.bubble; b != nil { b.switches++; b.fingerprint = (b.fingerprint ^ uint64(gp.startpc) ^ uint64(b.now) ^ b.drawn) * 0x100000001b3 }|'
patch runtime/synctest.go \
	's|^type synctestBubble struct {|& drawn, switches, fingerprint uint64|' \
	's|^\tbubble.now = synctestBaseTime|&; gp.m.p.ptr().schedtick = 0; for _, digit := range gogetenv("REPLAY_SCHEDULE") { bubble.drawn = bubble.drawn*131 + uint64(digit) }|' \
	's|^\ttotal := bubble.total|&; print("replay: ", bubble.switches, " switches in ", (bubble.now-synctestBaseTime)/1e6, " ms of virtual time, fingerprint ", hex(bubble.fingerprint), "\\n")|'
(IFS=, && echo "{\"Replace\":{${entries[*]}}}") >"$dir/overlay.json"

go test -overlay "$dir/overlay.json" -vet=off -c -o "$program" "$package"
cd "$(go list -f '{{.Dir}}' "$package")"

failed=0
for ((run = 1; run <= runs; run++)); do
	# The collector is off, because its workers would change the order of goroutines.
	REPLAY_SCHEDULE=$schedule GOMAXPROCS=1 GOGC=off "$program" -test.v -test.parallel 1 -test.run "^$test\$" "$@" 2>&1 |
		tee "$dir/output" | if ((runs == 1)); then cat; else tail -n 1; fi || failed=1
	if ! grep -E '^replay: |: trace digest ' "$dir/output" >"$dir/trace.$run"; then
		echo "No simulated test named $test ran to its end in $package." >&2
		exit $((failed ? 1 : 2))
	fi
	if ! diff "$dir/trace.1" "$dir/trace.$run"; then
		echo "Run $run differs from run 1." >&2
		exit 3
	fi
done
((runs == 1)) || echo "All $runs runs took the same course."
exit "$failed"
