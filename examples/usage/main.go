// Usage counts the files and bytes in the tree, through the standard io/fs.
package main

import (
	"context"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"time"

	"github.com/shoal-fs/shoal/client"
)

func main() {
	addr := flag.String("addr", "", "the host:port of a node")
	credential := flag.String("credential", "", "the file of a client or read-only credential")
	flag.Parse()
	if err := report(client.Options{Addrs: []string{*addr}, CredentialFile: *credential}); err != nil {
		log.Fatal(err)
	}
}

func report(cluster client.Options) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	tree, err := client.Dial(ctx, cluster)
	if err != nil {
		return err
	}
	defer tree.Close()

	var files, bytes int64
	err = fs.WalkDir(tree.WithContext(ctx).FS(), ".", func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			files, bytes = files+1, bytes+info.Size()
		}
		return err
	})
	if err == nil {
		fmt.Printf("%d files, %d bytes\n", files, bytes)
	}
	return err
}
