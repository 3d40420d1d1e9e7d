package fsclient

import (
	"testing"

	"github.com/shoal-fs/shoal/internal/base/wire"
)

func TestWritesTakeAnotherConnectionOnlyWhileOneIsFull(t *testing.T) {
	t.Parallel()
	var lanes writeLanes
	writes := []struct {
		node  string
		bytes int
		want  wire.Lane
	}{
		{"a", 8 << 10, wire.Bulk},
		{"a", 1 << 20, wire.Bulk},
		{"b", 1 << 20, wire.Bulk},
		{"a", 8 << 10, wire.Control},
		{"a", 64 << 10, wire.Wide},
		{"a", 1 << 20, wire.Wide},
		{"a", 1 << 20, wire.Wide + 1},
		{"a", 512 << 10, wire.Wide + 2},
		{"a", 1 << 20, wire.Wide + 3},
		{"a", 1 << 20, wire.Wide + 2},
	}
	for i, w := range writes {
		if got := lanes.enter(w.node, anyLane, w.bytes); got != w.want {
			t.Fatalf("write %d takes lane %d, want %d", i, got, w.want)
		}
	}
	for _, w := range writes {
		lanes.leave(w.node, w.want, w.bytes)
	}
	if len(lanes.byNode) > 0 {
		t.Errorf("loads are left over: %v", lanes.byNode)
	}
}
