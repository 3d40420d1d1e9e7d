package cli

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/pflag"

	"github.com/shoal-fs/shoal/internal/frontend/diskcache"
)

func addDiskCacheFlags(flags *pflag.FlagSet, o *diskcache.Options) {
	// --cache spares the nodes whatever a worker reads again. It is off because only the site knows which disk can be spared,
	// and a disk that is slower than the network slows reads. Turn it on for a local SSD. See journal/worker-disk-cache.md.
	flags.StringVar(&o.Folder, "cache", "", "also cache file data in this `folder`, on a local SSD")
	flags.Var((*size)(&o.Bytes), "cache-disk", "the most space to take in the --cache folder")
	flags.Lookup("cache-disk").DefValue = ""
}

// checkDiskCache refuses a mount's disk cache for what its flags say. A mount by hand is also refused for a folder that
// cannot be used, but one that keeps trying must come up although the disk has failed.
func checkDiskCache(o diskcache.Options, mountPoint string, detached, keepTrying bool) error {
	if o == (diskcache.Options{}) || !isFirstProcess() {
		return nil
	}
	folder, folderErr := filepath.Abs(o.Folder)
	point, pointErr := filepath.Abs(mountPoint)
	below, err := filepath.Rel(point, folder)
	switch err = errors.Join(folderErr, pointErr, err); {
	case o.Folder == "" || o.Bytes == 0:
		return errors.New("--cache and --cache-disk go together, as in --cache /scratch --cache-disk 200GiB")
	case err != nil:
		return err
	case filepath.IsLocal(below):
		return fmt.Errorf("--cache %q is inside the mount: give a folder on a local disk", o.Folder)
	case detached && !filepath.IsAbs(o.Folder):
		return fmt.Errorf("a detached mount has no working folder, so give --cache %q", folder)
	case keepTrying:
		return o.Validate()
	}
	return o.Try()
}
