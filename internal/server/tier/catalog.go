package tier

import (
	"context"
	"encoding/binary"
	"slices"
)

// A manifest travels in the log and in the configuration, so its size must not follow its store's. Past
// inlineManifestBytes its levels go into a run of their own, the catalog, and it names only that. Each of the catalog's
// entries describes one run, under the key of its level and its number there.
const inlineManifestBytes = 1 << 10

func catalogKey(depth, i int) string {
	return string(binary.BigEndian.AppendUint32([]byte{byte(depth)}, uint32(i)))
}

// recatalog follows a change of the levels. A new catalog becomes the newest run, and so carries the seal.
func (m *merger) recatalog(ctx context.Context) error {
	if old := m.manifest.Catalog; old != nil {
		m.replaced, m.manifest.Catalog = append(m.replaced, *old), nil
	}
	if len(m.manifest.encode()) <= inlineManifestBytes {
		return nil
	}
	if err := m.takeNewest(ctx, nil)(); err != nil {
		return err
	}
	b := m.store.newRun()
	for depth, runs := range m.manifest.Levels {
		for i := range runs {
			described, _ := runs[i].MarshalMsg(nil) // appending plain fields cannot fail
			b.add(catalogKey(depth, i), described)
		}
	}
	catalog, blocks := b.finish()
	m.manifest.Catalog, m.written, m.newest = &catalog, append(m.written, catalog), blocks
	return nil
}

// manifest decodes a manifest, and reads its catalog if it has one. It fails with wire.Stale if that has been deleted.
func (l loader) manifest(ctx context.Context, encoded []byte) (m manifest, _ error) {
	m, rest, err := decodeManifest(encoded)
	if err == nil && len(rest) > 0 {
		err = damaged("%d stray bytes follow the manifest", len(rest))
	}
	if err != nil || m.Catalog == nil {
		return m, err
	}
	l.keep, l.whole = true, int(m.Catalog.Size)
	blocks, err := l.all(ctx, m.Catalog)
	if err != nil {
		return manifest{}, err
	}
	m.Levels = [levelCount]level{}
	for _, b := range blocks[:len(blocks)-1] {
		for i := range b.len() {
			key, described := b.entry(i)
			var r run
			if _, err := r.UnmarshalMsg(described); err != nil || key == "" || key[0] >= levelCount {
				return manifest{}, damaged("entry %x of the catalog cannot be decoded", key)
			}
			m.Levels[key[0]] = append(m.Levels[key[0]], r)
		}
	}
	return m, m.check()
}

// LacksCatalog reports whether the last Write's manifest names a catalog that the bucket does not give back. Nobody could
// open that manifest, but the store has its levels in memory, and lists them afresh in any Write of a change.
func (s *Store) LacksCatalog(ctx context.Context) (bool, error) {
	snapshot := &Snapshot{store: s, manifest: s.base.Load().manifest}
	if snapshot.Catalog == nil {
		return false, nil
	}
	_, damage, err := snapshot.inspect(ctx, snapshot.Catalog)
	return slices.ContainsFunc(damage, RunDamage.LosesKeys), err
}
