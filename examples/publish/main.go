// Publish copies a local file into the tree, so that readers see either the old version or all of the new one.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"io"
	"log"
	"os"
	"path"
	"time"

	"github.com/shoal-fs/shoal/client"
)

func main() {
	addr := flag.String("addr", "", "the host:port of a node")
	credential := flag.String("credential", "", "the file of a client credential")
	if flag.Parse(); flag.NArg() != 2 {
		log.Fatal("usage: publish -addr HOST:PORT -credential FILE LOCAL-FILE PATH")
	}
	if err := publish(client.Options{Addrs: []string{*addr}, CredentialFile: *credential}, flag.Arg(0), flag.Arg(1)); err != nil {
		log.Fatal(err)
	}
}

func publish(cluster client.Options, from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()

	connecting, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	tree, err := client.Dial(connecting, cluster)
	if err != nil {
		return err
	}
	defer tree.Close()

	if err := tree.MkdirAll(path.Dir(to), 0o755); err != nil {
		return err
	}
	temporary, err := tree.Create(to + "." + rand.Text())
	if err != nil {
		return err
	}
	defer temporary.Close()
	if _, err := io.CopyBuffer(temporary, struct{ io.Reader }{source}, make([]byte, 1<<20)); err != nil { // each write is a round trip
		return errors.Join(err, tree.Remove(temporary.Name()))
	}
	return tree.Rename(temporary.Name(), to)
}
