package creds

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	certificateBlock = "CERTIFICATE"
	keyBlock         = "PRIVATE KEY"
)

// encodeBundle lays out a key with its certificate, followed by the certificate's issuer if that is another.
func encodeBundle(key ed25519.PrivateKey, chain ...*x509.Certificate) []byte {
	var out []byte
	for _, certificate := range chain {
		out = append(out, pem.EncodeToMemory(&pem.Block{Type: certificateBlock, Bytes: certificate.Raw})...)
	}
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		panic(err) // only a key of an unknown type fails
	}
	return append(out, pem.EncodeToMemory(&pem.Block{Type: keyBlock, Bytes: der})...)
}

// decodeBundle returns a key and at least one certificate, the first of which is the key's.
func decodeBundle(data []byte) (key ed25519.PrivateKey, chain []*x509.Certificate, err error) {
	if data, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), data); err != nil {
		return nil, nil, err
	}
	if begun, read := bytes.Count(data, []byte("-----BEGIN")), countBlocks(data); read < begun {
		return nil, nil, fmt.Errorf("%d of its %d PEM blocks cannot be read: copy the file again, with its lines as they were", begun-read, begun)
	}
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		switch block.Type {
		case certificateBlock:
			certificate, err := x509.ParseCertificate(block.Bytes)
			if err != nil {
				return nil, nil, err
			}
			chain = append(chain, certificate)
		case keyBlock:
			parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
			if err != nil {
				return nil, nil, err
			}
			key, _ = parsed.(ed25519.PrivateKey)
		}
	}
	if key == nil || len(chain) == 0 {
		return nil, nil, errors.New("expected PEM with a certificate and an Ed25519 private key")
	}
	if !key.Public().(ed25519.PublicKey).Equal(chain[0].PublicKey) {
		return nil, nil, errors.New("the private key does not belong to the certificate")
	}
	return key, chain, nil
}

// countBlocks counts those that pem.Decode does not pass over in silence.
func countBlocks(data []byte) (count int) {
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		count++
	}
	return count
}

func load[T any](what, path string, parse func([]byte) (*T, error)) (*T, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("reading the %s: %w", what, err)
	}
	parsed, err := parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s is not a Shoal %s: %w", path, what, err)
	}
	return parsed, nil
}

// saveSecret makes a file that only its owner can read, durably and all at once. A key that is replaced is gone for good,
// so it fails with fs.ErrExist if there is one.
func saveSecret(path string, data []byte) error {
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer dir.Close()
	file, err := os.CreateTemp(dir.Name(), "."+filepath.Base(path))
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = renameToNew(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return dir.Sync()
}

// renameToNew uses a link where the file system has no such rename, as NFS has not.
func renameToNew(from, to string) error {
	err := unix.Renameat2(unix.AT_FDCWD, from, unix.AT_FDCWD, to, unix.RENAME_NOREPLACE)
	if errors.Is(err, unix.EINVAL) || errors.Is(err, unix.ENOSYS) {
		if err = os.Link(from, to); err != nil {
			return err
		}
		return os.Remove(from)
	} else if err != nil {
		return &os.LinkError{Op: "rename", Old: from, New: to, Err: err}
	}
	return nil
}
