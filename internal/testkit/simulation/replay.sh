#!/usr/bin/env bash
# Runs a seed so that it repeats: replay.sh SEED [SCHEDULE]. Try schedules 1, 2, ... until one fails, and then keep to it.
# It builds with a copy of Go 1.26's runtime in which select, timers, maps and math/rand draw from a fixed stream, and
# nothing is pre-empted. The collector is off, so a seed takes up to a few GB.
set -euo pipefail
cd "$(dirname "$0")"
runtime=$(go env GOROOT)/src/runtime
dir=$(mktemp -d)
trap 'rm -r "$dir"' EXIT

entries=()
edit() {
	sed "$2" "$runtime/$1" >"$dir/$1"
	if cmp -s "$runtime/$1" "$dir/$1"; then
		echo "$1 of this Go release is not as expected" >&2
		exit 1
	fi
	entries+=("\"$runtime/$1\":\"$dir/$1\"")
}
edit rand.go 's|^\tglobalRand.state.Init(\*seed)|clear(seed[:]); &|
	s|^func rand() uint64 {|& if b := getg().bubble; b != nil { b.drawn += 0xa0761d6478bd642f; hi, lo := math.Mul64(b.drawn, b.drawn^0xe7037ed1a0b428db); return hi ^ lo }|'
edit synctest.go 's|^type synctestBubble struct {|& drawn uint64|; s|^\tbubble.now = synctestBaseTime|&; gp.m.p.ptr().schedtick = 0|'
edit select.go 's|cheaprandn(uint32(norder + 1))|randn(uint32(norder + 1))|'
edit time.go 's|t.rand = cheaprand()|t.rand = rand32()|'
edit proc.go 's|^func retake(now int64) uint32 {|& if gomaxprocs == 1 { return 0 }|'
(IFS=, && echo "{\"Replace\":{${entries[*]}}}") >"$dir/overlay.json"

go test -overlay "$dir/overlay.json" -c -o "$dir/test" .
GOMAXPROCS=1 GOGC=off "$dir/test" -test.v -test.run '^TestSeeds$' -seeds "$1-$1" -schedule "${2:-1}"
