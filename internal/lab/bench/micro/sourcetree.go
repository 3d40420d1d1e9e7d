package micro

import (
	"archive/tar"
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path"
	"strings"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/bench/program"
	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
	"github.com/shoal-fs/shoal/internal/lab/bench/target"
	"github.com/shoal-fs/shoal/internal/lab/pattern"
)

const (
	filesPerSourceDir      = 10
	minSource, maxSource   = 200, 64 << 10
	sourceName, copiedName = "source", "copy"
	// programLimit takes the place of the gate on slow calls, since a program's calls cannot be seen.
	programLimit = 10 * time.Minute
)

// sourceTreeRows each run one real program, once, on the first mount. They need targets that have a target.Folder.
func sourceTreeRows() []Workload {
	row := func(name, command string, run func(*sourceTree)) Workload {
		return Workload{Name: name, About: command + " of a source tree", Group: Tree, threads: 1, files: 2000, run: func(s *session) {
			t := newSourceTree(s)
			s.describe("%s of %d files in %d folders", command, len(t.files), len(t.dirs))
			s.MakeDirs(s.ctx, s.writer(), s.Tree, []string{s.dir})
			run(t)
		}}
	}
	return []Workload{
		row("untar", "tar -x", (*sourceTree).unpack), row("cp-r", "cp -r", (*sourceTree).copy),
		row("ls-lR", "ls -lR", (*sourceTree).list), row("rm-r", "rm -r", (*sourceTree).remove),
	}
}

// sourceTree has its names and sizes from the shape, and its bytes from the seed. Names are relative to its top, which is ".".
type sourceTree struct {
	*session
	dirs   []string // each after its parent
	files  []program.File
	inside map[string][]int // each folder's files
}

func newSourceTree(s *session) *sourceTree {
	t, random := &sourceTree{session: s, dirs: []string{"."}, inside: map[string][]int{}}, rand.New(rand.NewPCG(s.Shape, 0))
	for i := range s.Files {
		if i%filesPerSourceDir == filesPerSourceDir-1 {
			t.dirs = append(t.dirs, path.Join(t.dirs[random.IntN(len(t.dirs))], fmt.Sprint("part", len(t.dirs))))
		}
		dir := t.dirs[random.IntN(len(t.dirs))]
		name := path.Join(dir, fmt.Sprintf("unit%d.c", i))
		t.files = append(t.files, program.File{Name: name, Stream: pattern.For(s.Seed, s.dir+"/"+name, 0), Size: program.Between(random, minSource, maxSource)})
		t.inside[dir] = append(t.inside[dir], i)
	}
	return t
}

// at returns where the targets have a name, in one copy of the tree.
func (t *sourceTree) at(top, name string) string { return path.Join(t.dir, top, name) }

// plant writes the tree through another mount than the program's.
func (t *sourceTree) plant() {
	dirs := make([]string, len(t.dirs))
	for i, dir := range t.dirs {
		dirs[i] = t.at(sourceName, dir)
	}
	t.MakeDirs(t.ctx, t.readers(), t.dir, dirs)
	t.each(t.readers(), len(t.files), func(i int, tree referee.Tree) {
		tree.Put(t.at(sourceName, t.files[i].Name), t.files[i].Stream, t.files[i].Size)
	})
}

// check reads every folder and file of a copy, through another mount than the program's.
func (t *sourceTree) check(top string) {
	names := map[string][]string{}
	for _, dir := range t.dirs[1:] {
		names[path.Dir(dir)] = append(names[path.Dir(dir)], t.at(top, dir))
	}
	for _, f := range t.files {
		names[path.Dir(f.Name)] = append(names[path.Dir(f.Name)], t.at(top, f.Name))
	}
	t.each(t.readers(), len(t.dirs), func(i int, tree referee.Tree) { tree.CheckList(t.at(top, t.dirs[i]), names[t.dirs[i]]) })
	t.each(t.readers(), len(t.files), func(i int, tree referee.Tree) {
		tree.Check(t.at(top, t.files[i].Name), t.files[i].Stream, t.files[i].Size)
	})
}

// measureProgram runs a program in the workload's folder, and returns its output.
func (t *sourceTree) measureProgram(input io.Reader, name string, args ...string) (output string, ok bool) {
	folder, found := target.Folder(t.Targets[0])
	if !found {
		t.Fail(referee.Error, "%s needs a mount", name)
	}
	if t.Err(t.ctx) != nil {
		return "", false
	}
	ctx, cancel := context.WithTimeout(t.ctx, programLimit)
	defer cancel()
	var said, complained strings.Builder
	process := exec.CommandContext(ctx, name, args...)
	process.Dir, process.Env = folder+"/"+t.dir, []string{"LC_ALL=C"} // so that no setting of the user's changes its work or its output
	process.Stdin, process.Stdout, process.Stderr = input, &said, &complained
	began := time.Now()
	err := process.Run()
	took := time.Since(began)
	if t.result = (Result{Threads: 1, Operations: 1, Elapsed: took, P50: took, P99: took, Max: took}); err != nil {
		t.Fail(referee.Error, "%s: %v: %.200s", name, errors.Join(err, ctx.Err()), complained.String())
	}
	return said.String(), err == nil
}

func (t *sourceTree) unpack() {
	archive, err := os.CreateTemp("", "shoal-bench-tar-")
	if err == nil {
		defer archive.Close()
		err = errors.Join(os.Remove(archive.Name()), t.pack(io.NewOffsetWriter(archive, 0)))
	}
	if err != nil {
		t.Fail(referee.Error, "making the archive: %v", err)
	}
	t.measureProgram(archive, "tar", "-xf", "-")
	t.check(sourceName)
}

// pack writes each folder's files right after it, and its subfolders after those, as tar does.
func (t *sourceTree) pack(to io.Writer) error {
	buffered := bufio.NewWriter(to)
	archive, made := tar.NewWriter(buffered), time.Now().Add(-time.Hour)
	below := map[string][]string{}
	for _, dir := range t.dirs[1:] {
		below[path.Dir(dir)] = append(below[path.Dir(dir)], dir)
	}
	var failure error
	add := func(name string, kind byte, mode int64, data []byte) {
		failure = cmp.Or(failure, archive.WriteHeader(&tar.Header{
			Name: path.Join(sourceName, name), Typeflag: kind, Mode: mode, Size: int64(len(data)), Uid: os.Getuid(), Gid: os.Getgid(), ModTime: made,
		}))
		_, err := archive.Write(data)
		failure = cmp.Or(failure, err)
	}
	var walk func(dir string)
	walk = func(dir string) {
		add(dir, tar.TypeDir, 0o755, nil)
		for _, i := range t.inside[dir] {
			data := make([]byte, t.files[i].Size)
			t.files[i].Stream.Fill(data, 0)
			add(t.files[i].Name, tar.TypeReg, 0o644, data)
		}
		for _, sub := range below[dir] {
			walk(sub)
		}
	}
	walk(".")
	return cmp.Or(failure, archive.Close(), buffered.Flush())
}

func (t *sourceTree) copy() {
	t.plant()
	t.measureProgram(nil, "cp", "-r", sourceName, copiedName)
	t.check(copiedName)
}

func (t *sourceTree) remove() {
	t.plant()
	t.measureProgram(nil, "rm", "-r", sourceName)
	t.each(t.readers(), 1, func(_ int, tree referee.Tree) { tree.CheckList(t.dir, nil) })
}

// list compares each line that ls prints with the tree.
func (t *sourceTree) list() {
	t.plant()
	output, ok := t.measureProgram(nil, "ls", "-lR", sourceName)
	if !ok {
		return
	}
	const isDir = "a folder"
	unlisted := map[string]string{}
	for _, dir := range t.dirs[1:] {
		unlisted[path.Join(sourceName, dir)] = isDir
	}
	for _, f := range t.files {
		unlisted[path.Join(sourceName, f.Name)] = fmt.Sprint(f.Size, " bytes")
	}
	var dir string
	for line := range strings.Lines(output) {
		// An entry has its mode, links, user, group, size, three fields of time, and name. A user's or group's name may have spaces.
		if fields := strings.Fields(line); len(fields) == 1 {
			dir = strings.TrimSuffix(fields[0], ":")
		} else if len(fields) >= 9 {
			name, shown := path.Join(dir, fields[len(fields)-1]), fields[len(fields)-5]+" bytes"
			if line[0] == 'd' {
				shown = isDir
			}
			if unlisted[name] != shown {
				t.Fail(referee.Corrupt, "ls shows %s as %s, which it is not", name, shown)
			}
			delete(unlisted, name)
		}
	}
	for name := range unlisted {
		t.Fail(referee.Lost, "ls does not show %s", name)
	}
}
