package program

import (
	"fmt"
	"path"

	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
	"github.com/shoal-fs/shoal/internal/lab/pattern"
)

// Importing USD and Qt, Python makes 623 opens, 1,182 stats and 467 private mappings, and its median read has 630 bytes.
const (
	PythonModules = 623

	libraryOneIn           = 5
	segments               = 4 // the mappings of one library
	elfHeader              = 832
	page                   = 4 << 10
	minSource, maxSource   = 32, 16 << 10
	minLibrary, maxLibrary = segments * 2 * page, 1 << 20
)

// Mapping is how rarely a file that a program would map is really mapped. The others' pages are fetched by pread.
type Mapping int

// Real programs each have an address space. Tasks that run at once here share one, and would mostly wait for its lock.
const (
	MapAll  Mapping = 1
	MapSome Mapping = 32
)

// touch checks some bytes of the nth file that a program maps.
func (m Mapping) touch(file referee.File, n int, stream pattern.Stream, offset, length int64) bool {
	if n%int(m) == 0 {
		return file.CheckMapped(stream, offset, length)
	}
	return file.Check(stream, offset, length)
}

// Python is an interpreter's modules and libraries, and the places where it looks for them in vain.
type Python struct {
	Dirs    []string
	Modules []File
	misses  []string
}

// NewPython lays a program out below root.
func NewPython(seed uint64, root string, searchDirs, modules, misses int) *Python {
	p := &Python{}
	for i := range searchDirs {
		p.Dirs = append(p.Dirs, fmt.Sprintf("%s/package%02d/lib/python", root, i))
	}
	for i := range modules {
		suffix, least, most := ".py", int64(minSource), int64(maxSource)
		if isLibrary(i) {
			suffix, least, most = ".so", minLibrary, maxLibrary
		}
		name := fmt.Sprintf("%s/module%02d%s", p.Dirs[i%searchDirs], i, suffix)
		stream := pattern.For(seed, name, 0)
		p.Modules = append(p.Modules, File{Name: name, Stream: stream, Size: SizeOf(stream, least, most)})
	}
	suffixes := []string{".so", ".abi3.so", ".py", ".pyc"}
	for i := range misses {
		attempt := i / len(suffixes)
		p.misses = append(p.misses, fmt.Sprintf("%s/optional%03d%s", p.Dirs[attempt%searchDirs], attempt/searchDirs, suffixes[i%len(suffixes)]))
	}
	return p
}

func isLibrary(module int) bool { return module%libraryOneIn == libraryOneIn-1 }

// Start imports every module. It makes the same calls each time.
func (p *Python) Start(tree referee.Tree, m Mapping) bool {
	ok := true
	for i, module := range p.Modules {
		for _, name := range p.misses[len(p.misses)*i/len(p.Modules) : len(p.misses)*(i+1)/len(p.Modules)] {
			ok = tree.Miss(name) && ok
		}
		_, found := tree.Stat(path.Dir(module.Name)) // the importer asks whether the folder has changed
		if !found || !tree.CheckStat(module.Name, module.Size) {
			ok = false
		} else if isLibrary(i) {
			ok = module.link(tree, m, i/libraryOneIn) && ok
		} else {
			ok = module.Check(tree) && ok
		}
	}
	return ok
}

// link loads the nth library as the dynamic linker does, and touches the first page of each segment.
func (f File) link(tree referee.Tree, m Mapping, n int) bool {
	return f.opened(tree, func(file referee.File) bool {
		ok := file.Check(f.Stream, 0, elfHeader) && file.CheckSize(f.Size)
		for segment := int64(0); ok && segment < segments; segment++ {
			ok = m.touch(file, n, f.Stream, f.Size*segment/segments/page*page, page)
		}
		return ok
	})
}

// OpenLayer opens the nth file of a scene as USD does: three lstats to resolve its name, two stats, and a private mapping.
func OpenLayer(tree referee.Tree, f File, m Mapping, n int) bool {
	dir := path.Dir(f.Name)
	for _, name := range [...]string{path.Dir(dir), dir, f.Name} {
		if _, ok := tree.Lstat(name); !ok {
			return false
		}
	}
	for range 2 {
		if !tree.CheckStat(f.Name, f.Size) {
			return false
		}
	}
	return f.opened(tree, func(file referee.File) bool { return m.touch(file, n, f.Stream, 0, f.Size) })
}
