package night

import (
	"cmp"
	"fmt"

	"github.com/shoal-fs/shoal/internal/bench/pattern"
)

const (
	searchDirs   = 16  // folders on the program's search path
	modules      = 32  // small files that every start of the program reads
	assetsPerDir = 500 // small scene files in one folder
	taskAssets   = 16  // of those, how many one task reads
)

// SmallFilesPerTask is how many small files a task reads as it starts.
const SmallFilesPerTask = modules + taskAssets

// fixedTree holds the files that never change.
func (p *Plan) fixedTree() string { return cmp.Or(p.AssetsOf, p.Tree) }

func (p *Plan) fixedSeed() uint64 {
	if p.AssetsOf != "" {
		return p.AssetSeed
	}
	return p.Seed
}

func (p *Plan) searchDir(i int) string {
	return fmt.Sprintf("%s/tools/package%02d/lib/python", p.fixedTree(), i%searchDirs)
}

func (p *Plan) module(i int) string { return fmt.Sprintf("%s/module%02d.py", p.searchDir(i), i) }

// missedNames are the places where the program looks in vain, each time it starts.
func (p *Plan) missedNames() []string {
	suffixes := []string{".so", ".abi3.so", ".py", ".pyc"}
	names := make([]string, p.Misses)
	for i := range names {
		attempt := i / len(suffixes)
		names[i] = fmt.Sprintf("%s/optional%03d%s", p.searchDir(attempt), attempt/searchDirs, suffixes[i%len(suffixes)])
	}
	return names
}

func (p *Plan) assetDir(asset int) string {
	return fmt.Sprintf("%s/assets/set%04d", p.fixedTree(), asset/assetsPerDir)
}
func (p *Plan) asset(i int) string      { return fmt.Sprintf("%s/prop%d.usd", p.assetDir(i), i) }
func (p *Plan) pluginDir() string       { return p.Tree + "/plugins" }
func (p *Plan) plugin(i int) string     { return fmt.Sprintf("%s/plugin%d.so", p.pluginDir(), i) }
func (p *Plan) textureDir() string      { return p.Tree + "/textures" }
func (p *Plan) texture(i int) string    { return fmt.Sprintf("%s/map%04d.tx", p.textureDir(), i) }
func (p *Plan) shotDir(shot int) string { return fmt.Sprintf("%s/frames/shot%03d", p.Tree, shot) }

func framePrefix(lane Lane) string { return fmt.Sprintf("frame-%v-", lane) }

func (p *Plan) frame(lane Lane, task int) string {
	return fmt.Sprintf("%s/%s%d.exr", p.shotDir(task%p.Shots), framePrefix(lane), task)
}

func (p *Plan) dirs() []string {
	dirs := []string{p.pluginDir(), p.textureDir()}
	for i := range p.Shots {
		dirs = append(dirs, p.shotDir(i))
	}
	if p.AssetsOf != "" {
		return dirs
	}
	for i := range searchDirs {
		dirs = append(dirs, p.searchDir(i))
	}
	for i := 0; i < p.Assets; i += assetsPerDir {
		dirs = append(dirs, p.assetDir(i))
	}
	return dirs
}

// The next three give a file's name, contents and size, as Tree.Put and Tree.Check take them.

func (p *Plan) smallFile(name string) (string, pattern.Stream, int64) {
	stream := pattern.For(p.Seed, name, 0)
	return name, stream, stream.Size(MinSmallFile, MaxSmallFile)
}

// fixedFile is one of the modules+Assets files that never change.
func (p *Plan) fixedFile(i int) (string, pattern.Stream, int64) {
	name, largest := p.module(i), int64(MaxSmallFile)
	if i >= modules {
		name, largest = p.asset(i-modules), cmp.Or(p.MaxAsset, largest)
	}
	stream := pattern.For(p.fixedSeed(), name, 0)
	return name, stream, stream.Size(MinSmallFile, largest)
}

func (p *Plan) frameFile(name string) (string, pattern.Stream, int64) {
	stream := pattern.For(p.Seed, name, 0)
	return name, stream, stream.Size(p.MinFrame, p.MaxFrame)
}
