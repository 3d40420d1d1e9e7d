package mount_test

import (
	"fmt"
	"os"
	"testing"
	"time"
)

// BenchmarkPublishIntoAListedFolder renames from another shard onto a name that another mount has under a listing,
// beside an absent one with a long timeout.
func BenchmarkPublishIntoAListedFolder(b *testing.B) {
	reader, writer := twoMounts(b)
	for i := 0; b.Loop(); i++ {
		b.StopTimer()
		drafts, shown := fmt.Sprint("drafts", i), fmt.Sprint("shown", i)
		writer.mkdirs(drafts)
		writer.mkdirs(shown)
		writer.write(drafts+"/new", "new")
		writer.write(shown+"/file", "old")
		time.Sleep(3 * time.Second) // for the longest timeout
		reader.names(shown)
		reader.stat(shown + "/file")
		reader.wantAbsent(shown + "/absent")
		b.StartTimer()
		must(b, os.Rename(writer.path(drafts+"/new"), writer.path(shown+"/file")))
		b.StopTimer()
		reader.wantContent(shown+"/file", "new")
		b.StartTimer()
	}
}
