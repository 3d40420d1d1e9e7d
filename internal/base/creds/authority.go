package creds

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// Authority is a cluster's certificate authority. Whoever has it can make any credential.
type Authority struct {
	cluster     ident.Cluster
	certificate *x509.Certificate
	key         ed25519.PrivateKey
}

// NewAuthority makes the authority of a new cluster.
func NewAuthority(cluster ident.Cluster) (*Authority, error) {
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:               subject(cluster, "authority"),
		SerialNumber:          big.NewInt(1),
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}
	certificate, err := sign(template, template, public, key)
	if err != nil {
		return nil, err
	}
	return &Authority{cluster: cluster, certificate: certificate, key: key}, nil
}

// LoadAuthority reads what Authority.Save wrote.
func LoadAuthority(path string) (*Authority, error) { return load("authority", path, parseAuthority) }

func parseAuthority(data []byte) (*Authority, error) {
	key, chain, err := decodeBundle(data)
	if err != nil {
		return nil, err
	}
	if !chain[0].IsCA {
		return nil, errors.New("it is a credential, which cannot issue others")
	}
	cluster, err := clusterOf(chain[0])
	if err != nil {
		return nil, err
	}
	return &Authority{cluster: cluster, certificate: chain[0], key: key}, nil
}

// Save writes the authority to a file that only its owner can read.
func (a *Authority) Save(path string) error {
	return saveSecret(path, encodeBundle(a.key, a.certificate))
}

// Cluster returns the cluster that trusts the authority.
func (a *Authority) Cluster() ident.Cluster { return a.cluster }

// Issue makes a credential with a new key. A zero Serial is replaced by a random one.
func (a *Authority) Issue(id Identity) (*Credential, error) {
	if err := id.check(); err != nil {
		return nil, err
	}
	if id.Serial == 0 {
		id.Serial = ident.Mint[uint64](ident.NewRandom())
	}
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	certificate, err := sign(&x509.Certificate{
		Subject:      id.subject(a.cluster),
		SerialNumber: new(big.Int).SetUint64(id.Serial),
		KeyUsage:     x509.KeyUsageDigitalSignature,
		ExtKeyUsage:  id.usages(),
	}, a.certificate, public, a.key)
	if err != nil {
		return nil, fmt.Errorf("issuing a credential to %q: %w", id.Name, err)
	}
	return &Credential{cluster: a.cluster, identity: id, certificate: certificate, authority: a.certificate, key: key}, nil
}

// sign makes a certificate that is valid at all times, so that no wall clock can split a cluster. A credential ends
// by being revoked, or at the time that its subject names.
func sign(template, issuer *x509.Certificate, public ed25519.PublicKey, issuerKey ed25519.PrivateKey) (*x509.Certificate, error) {
	template.NotBefore = time.Unix(0, 0)
	template.NotAfter = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC) // RFC 5280's "never"
	der, err := x509.CreateCertificate(rand.Reader, template, issuer, public, issuerKey)
	if err != nil {
		return nil, err
	}
	return x509.ParseCertificate(der)
}
