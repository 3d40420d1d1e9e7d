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

// A subject is O=shoal-v1-<cluster>, CN=<name>, and for a credential OU=<role> and perhaps OU=squash-root,
// OU=project=<id> and OU=expires=<Unix time>. A release refuses a unit that it does not know, so no limit is ever ignored.
const (
	clusterPrefix = "shoal-v1-"
	squashRoot    = "squash-root"
	projectUnit   = "project=%d"
	expiresUnit   = "expires=%d"
)

func subject(cluster ident.Cluster, name string, units ...string) pkix.Name {
	return pkix.Name{Organization: []string{clusterPrefix + cluster.String()}, CommonName: name, OrganizationalUnit: units}
}

func (id Identity) subject(cluster ident.Cluster) pkix.Name {
	units := []string{id.Role.String()}
	if id.SquashRoot {
		units = append(units, squashRoot)
	}
	if id.Project != 0 {
		units = append(units, fmt.Sprintf(projectUnit, id.Project))
	}
	if id.Expires != 0 {
		units = append(units, fmt.Sprintf(expiresUnit, id.Expires))
	}
	return subject(cluster, id.Name, units...)
}

// usages marks a site cache's certificate. That is a right, and no limit, so it is not a unit: release 0.6.0 ignores it, and
// takes the holder for a read-only one.
func (id Identity) usages() []x509.ExtKeyUsage {
	if id.SiteCache {
		return []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	}
	return nil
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

func identityOf(certificate *x509.Certificate) (id Identity, err error) {
	id.Name, id.Serial = certificate.Subject.CommonName, certificate.SerialNumber.Uint64()
	id.SiteCache = slices.Contains(certificate.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	var roles []string
	for _, unit := range certificate.Subject.OrganizationalUnit {
		isProject, _ := fmt.Sscanf(unit, projectUnit, &id.Project)
		isExpiry, _ := fmt.Sscanf(unit, expiresUnit, &id.Expires)
		if unit == squashRoot {
			id.SquashRoot = true
		} else if isProject+isExpiry == 0 {
			roles = append(roles, unit)
		}
	}
	if len(roles) != 1 {
		return Identity{}, errors.New("the certificate does not name one role")
	}
	if id.Role, err = ParseRole(roles[0]); err != nil {
		return Identity{}, err
	}
	return id, id.check()
}
