package simulation_test

import (
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// Seeds demand that this count stays zero, which would prove nothing if it could not rise.
func TestDamageThatANodeFindsAsItStartsIsCounted(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 3, Shards: 1}, func(w world) {
		writer := w.client("writer")
		f, owner := w.newFile(writer, ident.Root, "f", 100), ident.NodeName(w.owner(ident.Root))
		w.newFile(writer, ident.Root, "later", 100)
		w.Kill(simcluster.Target(owner))
		w.expect("the count of damaged files", w.Disk(owner).Damage(f.want), 1)
		w.Start(simcluster.Target(owner))
		w.must(w.AwaitSettled(w.ctx))
		w.expect("whether damage was found", w.DamageFound() > 0, true)
	})
}
