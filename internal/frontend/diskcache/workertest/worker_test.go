// Package workertest checks the disk cache in the clients of a real cluster.
package workertest

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/frontend/diskcache"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
)

const textureSize = 24<<20 + 777

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type worker struct {
	*client.FS
	inner *fsclient.Client
}

func startWorker(t *testing.T, cluster *devcluster.Cluster, disk diskcache.Options) worker {
	credential, err := creds.Load(cluster.CredentialFile(creds.Client))
	must(t, err)
	inner, err := fsclient.Dial(t.Context(), fsclient.Options{Addrs: cluster.Addrs(), Credential: credential, DiskCache: disk})
	must(t, err)
	t.Cleanup(inner.Close)
	fs, err := client.Dial(fsclient.Provide(t.Context(), inner), client.Options{})
	must(t, err)
	return worker{fs, inner}
}

// publish overwrites the texture in place, so that its inode, size and offsets stay the same.
func publish(t *testing.T, cluster *devcluster.Cluster, version byte) []byte {
	data := make([]byte, textureSize)
	_, _ = rand.NewChaCha8([32]byte{version}).Read(data)
	artist := startWorker(t, cluster, diskcache.Options{})
	defer artist.Close()
	file, err := artist.OpenFile("texture", os.O_WRONLY|os.O_CREATE, 0o644)
	must(t, err)
	_, err = file.Write(data)
	must(t, err)
	must(t, file.Close())
	return data
}

// readTiles reads the same unaligned tiles in every call, in an order that differs with the task.
func readTiles(t *testing.T, file io.ReaderAt, want []byte, task uint64) {
	t.Helper()
	for _, tile := range rand.New(rand.NewPCG(task, 0)).Perm(600) {
		random := rand.New(rand.NewPCG(uint64(tile), 1))
		got := make([]byte, 4000+random.IntN(12000))
		offset := random.IntN(textureSize - len(got))
		if _, err := file.ReadAt(got, int64(offset)); err != nil || !bytes.Equal(got, want[offset:offset+len(got)]) {
			t.Fatalf("task %d: the tile at %d is wrong (error: %v)", task, offset, err)
		}
	}
}

// runTask ends the worker, and returns how many bytes it has fetched from the nodes.
func (w worker) runTask(t *testing.T, want []byte, task uint64) uint64 {
	t.Helper()
	file, err := w.OpenFile("texture", os.O_RDONLY, 0)
	must(t, err)
	readTiles(t, file, want, task)
	must(t, w.Close())
	return w.inner.Stats().FetchedBytes
}

func TestASecondTaskFetchesNothingButWhatWasRepublished(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Options{})
	disk := diskcache.Options{Folder: memoryFolder(t), Bytes: 128 << 20}
	for version := range byte(2) {
		texture := publish(t, cluster, version)
		first := startWorker(t, cluster, disk).runTask(t, texture, 1)
		second := startWorker(t, cluster, disk).runTask(t, texture, 2)
		if first < 600*4000 || second > first/100 {
			t.Errorf("version %d: the first task fetched %d bytes, and the second %d", version, first, second)
		}
	}
}

// memoryFolder is a disk that other tests cannot stall, which would rightly cost hits.
func memoryFolder(t *testing.T) string {
	folder, err := os.MkdirTemp("/dev/shm", "shoal-test-")
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(folder) })
	return folder
}

// The disk is a mount of another cluster, which hangs every call while its nodes are paused.
func TestReadsGoOnWhileTheDiskHangs(t *testing.T) {
	devtest.NeedFUSE(t)
	cluster, other := devtest.Start(t, devcluster.Options{}), devtest.Start(t, devcluster.Options{Mounts: 1})
	texture := publish(t, cluster, 0)
	disk := diskcache.Options{Folder: other.Mounts()[0], Bytes: 128 << 20}
	early := startWorker(t, cluster, disk)
	must(t, other.Fault(t.Context(), devcluster.Pause, "nodes"))
	defer func() { must(t, other.Fault(t.Context(), devcluster.Resume, "nodes")) }()
	disk.Folder = filepath.Join(disk.Folder, "late")
	for _, w := range []worker{early, startWorker(t, cluster, disk)} {
		whole, err := w.ReadFile("texture")
		if stats := w.inner.DiskCacheStats(); err != nil || !bytes.Equal(whole, texture) || stats.DroppedBytes == 0 {
			t.Errorf("the texture is wrong, or the disk did not hang: %+v (error: %v)", stats, err)
		}
		w.runTask(t, texture, 1)
	}
}

func TestAMountSeesWhatWasRepublishedWhileItsWorkerWasDown(t *testing.T) {
	devtest.NeedFUSE(t)
	cluster := devtest.Start(t, devcluster.Options{Mounts: 1, MountCacheDisk: 128 << 20})
	read := func(want []byte, task uint64) {
		file, err := os.Open(filepath.Join(cluster.Mounts()[0], "texture"))
		must(t, err)
		defer file.Close()
		readTiles(t, file, want, task)
	}
	read(publish(t, cluster, 0), 1)
	must(t, cluster.Fault(t.Context(), devcluster.Restart, "mount-0"))
	if kept, _ := filepath.Glob(filepath.Join(cluster.Dir(), "caches", "mount-0", "*", "*")); len(kept) == 0 {
		t.Fatal("the mount has kept nothing")
	}
	must(t, cluster.Fault(t.Context(), devcluster.Kill, "mount-0"))
	texture := publish(t, cluster, 1)
	must(t, cluster.Fault(t.Context(), devcluster.Start, "mount-0"))
	read(texture, 2)
}
