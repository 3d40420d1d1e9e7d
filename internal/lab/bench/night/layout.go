package night

import (
	"cmp"
	"fmt"

	"github.com/shoal-fs/shoal/internal/lab/bench/populate"
	"github.com/shoal-fs/shoal/internal/lab/bench/program"
)

const (
	searchDirs   = 16  // folders on the program's search path
	assetsPerDir = 500 // small scene files in one folder
)

// fixedTree holds the files that never change.
func (p *Plan) fixedTree() string { return cmp.Or(p.AssetsOf, p.Tree) }

func (p *Plan) fixedSeed() uint64 {
	if p.AssetsOf != "" {
		return p.AssetSeed
	}
	return p.Seed
}

func (p *Plan) python() *program.Python {
	return program.NewPython(p.fixedSeed(), p.toolDir(), searchDirs, p.Modules, p.Misses)
}

func (p *Plan) textures() program.Textures {
	return program.Textures{Seed: p.Seed, Size: p.TextureSize}
}

func (p *Plan) assetDir(asset int) string {
	return fmt.Sprintf("%s/assets/set%04d", p.fixedTree(), asset/assetsPerDir)
}
func (p *Plan) toolDir() string         { return p.fixedTree() + "/tools" }
func (p *Plan) pluginDir() string       { return p.Tree + "/plugins" }
func (p *Plan) textureDir() string      { return p.Tree + "/textures" }
func (p *Plan) texture(i int) string    { return fmt.Sprintf("%s/map%04d.tx", p.textureDir(), i) }
func (p *Plan) shotDir(shot int) string { return fmt.Sprintf("%s/frames/shot%03d", p.Tree, shot) }

// ArchiveDir is one of the LargeShards folders.
func (p *Plan) ArchiveDir(i int) string { return fmt.Sprintf("%s/archive%d", p.Tree, i) }

// archived returns the nth file of the archive that tasks use. Those lie far apart, so each needs a block of its own.
func (p *Plan) archived(n int) string {
	const stride = 2_654_435_761 // a prime
	return p.ArchiveDir(n%p.LargeShards) + "/" + populate.Name(n/p.LargeShards*stride%p.ShardFiles)
}

func (p *Plan) asset(i int) program.File {
	return program.NewFile(p.fixedSeed(), fmt.Sprintf("%s/prop%d.usd", p.assetDir(i), i), MinSmallFile, cmp.Or(p.MaxAsset, MaxSmallFile))
}

func (p *Plan) plugin(i int) program.File {
	return program.NewFile(p.Seed, fmt.Sprintf("%s/plugin%d.so", p.pluginDir(), i), MinSmallFile, MaxSmallFile)
}

func framePrefix(lane Lane) string { return fmt.Sprintf("frame-%v-", lane) }

func (p *Plan) frame(lane Lane, task int) program.File {
	return program.NewFile(p.Seed, fmt.Sprintf("%s/%s%d.exr", p.shotDir(task%p.Shots), framePrefix(lane), task), p.MinFrame, p.MaxFrame)
}

// fixedFile is one of the Modules+Assets files that never change.
func (p *Plan) fixedFile(python *program.Python, i int) program.File {
	if i < p.Modules {
		return python.Modules[i]
	}
	return p.asset(i - p.Modules)
}

func (p *Plan) dirs() []string {
	dirs := []string{p.pluginDir(), p.textureDir()}
	for i := range p.Shots {
		dirs = append(dirs, p.shotDir(i))
	}
	for i := range p.LargeShards {
		dirs = append(dirs, p.ArchiveDir(i))
	}
	if p.AssetsOf != "" {
		return dirs
	}
	for i := 0; i < p.Assets; i += assetsPerDir {
		dirs = append(dirs, p.assetDir(i))
	}
	return append(dirs, p.python().Dirs...)
}
