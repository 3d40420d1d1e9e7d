package member

import (
	"slices"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/watermark"
)

// pulseLoop keeps a watcher that is outweighed from yielding to the dead. Only the bucket can tell them from the far side
// of a cut.
func (m *Member) pulseLoop() {
	for m.o.Clock.Grid().Sleep(m.ctx, tick) == nil {
		lifeless, err := m.findLifeless(m.outweighedBy())
		if err != nil { // readLoop reports what is wrong with the bucket
			_ = clock.Sleep(m.ctx, troubledReadEvery)
			continue
		}
		m.mu.Lock()
		m.watch.lifeless = lifeless
		m.mu.Unlock()
	}
}

// outweighedBy returns the silent nodes, if they are all that keeps this watcher from planning.
func (m *Member) outweighedBy() []config.Node {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.watch.outweighed || !m.watch.hearing {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(m.stored.Nodes), func(n config.Node) bool { return n.Former != "" || m.peer(n.Boot).alive() })
}

// findLifeless takes as long as a pulse may stand still.
func (m *Member) findLifeless(silent []config.Node) (lifeless []ident.Boot, _ error) {
	if len(silent) == 0 {
		return nil, nil
	}
	var names []ident.NodeName
	for _, n := range silent {
		names = append(names, n.Name)
	}
	pulses, err := watermark.ReadPulses(m.ctx, m.o.Store, m.o.Loaded.Cluster, names...)
	if err != nil {
		return nil, err
	}
	beating, err := pulses.Beating(m.ctx)
	for _, n := range silent {
		if _, lives := beating[n.Name]; !lives {
			lifeless = append(lifeless, n.Boot)
		}
	}
	return lifeless, err
}
