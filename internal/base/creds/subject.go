package creds

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// A subject is O=shoal-v1-<cluster>, CN=<name>, and for a credential OU=<role> and perhaps OU=squash-root.
const (
	clusterPrefix = "shoal-v1-"
	squashRoot    = "squash-root"
)

func subject(cluster ident.Cluster, name string, units ...string) pkix.Name {
	return pkix.Name{Organization: []string{clusterPrefix + cluster.String()}, CommonName: name, OrganizationalUnit: units}
}

func (id Identity) subject(cluster ident.Cluster) pkix.Name {
	if id.SquashRoot {
		return subject(cluster, id.Name, id.Role.String(), squashRoot)
	}
	return subject(cluster, id.Name, id.Role.String())
}

func clusterOf(certificate *x509.Certificate) (ident.Cluster, error) {
	organization := strings.Join(certificate.Subject.Organization, ",")
	digits, ok := strings.CutPrefix(organization, clusterPrefix)
	cluster, err := strconv.ParseUint(digits, 16, 64)
	if !ok || err != nil {
		return 0, fmt.Errorf("the certificate of %q was not made by this version of Shoal", organization)
	}
	return ident.Cluster(cluster), nil
}

func identityOf(certificate *x509.Certificate) (Identity, error) {
	units := certificate.Subject.OrganizationalUnit
	roles := slices.DeleteFunc(slices.Clone(units), func(unit string) bool { return unit == squashRoot })
	if len(roles) != 1 {
		return Identity{}, errors.New("the certificate does not name one role")
	}
	role, err := ParseRole(roles[0])
	return Identity{
		Name:       certificate.Subject.CommonName,
		Serial:     certificate.SerialNumber.Uint64(),
		Role:       role,
		SquashRoot: len(roles) < len(units),
	}, err
}
