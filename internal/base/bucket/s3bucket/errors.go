package s3bucket

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/shoal-fs/shoal/internal/base/bucket"
)

// journal/store-refusals.md gives the source of each code.
var (
	// s3KeyRefusals can come without the status 403: with 400, or for one key of a batch delete.
	s3KeyRefusals = []string{"ExpiredToken", "InvalidToken", "TokenRefreshRequired", "AccessDenied"}
	kmsRefusals   = []string{
		"KMS.NotFoundException", "KMS.DisabledException", "KMS.KMSInvalidStateException", "KMS.AccessDeniedException", "KMS.InvalidKeyUsageException",
		"kms:KeyNotFound", "kms:NotAuthorized",
	}
	// quotaRefusals come with 400 or 403. A full disk has the status 507.
	quotaRefusals = []string{"XMinioAdminBucketQuotaExceeded", "QuotaExceeded", "ObjectQuotaExceeded"}
	// mishaps have the status 400, but blame the way to the store and not the request.
	mishaps = []string{"RequestTimeout", "IncompleteBody", "BadDigest", "XAmzContentChecksumMismatch"}
)

// fullDisk is in MinIO's InternalError if its disk fills during a PUT.
const fullDisk = "no space left on device"

const (
	errNoBucket bucket.Refusal = "the store has no such bucket: check its name, or create it"
	errRejected bucket.Refusal = "the store rejects the request as it is: check the endpoint, any proxy, and that the store supports the flags that were given"
)

// explainS3 turns the SDK's error into one of package bucket's, or into one that names the cure.
func explainS3(err error) error {
	if sent, ok := errors.AsType[*smithyhttp.RequestSendError](err); ok && errors.Is(err, errNotTheStore) {
		return sent.Err
	}
	var status int
	var region string
	if reply, ok := errors.AsType[*awshttp.ResponseError](err); ok {
		status, region = reply.HTTPStatusCode(), reply.Response.Header.Get("X-Amz-Bucket-Region")
	}
	var code string
	if api, ok := errors.AsType[smithy.APIError](err); ok {
		code, err = api.ErrorCode(), api
	}
	_, throttled := retry.DefaultThrottleErrorCodes[strings.TrimPrefix(code, "KMS.")] // an encrypted bucket passes on its key service's
	switch {
	case code == "NoSuchKey":
		return bucket.ErrNotFound
	case status == http.StatusPreconditionFailed:
		return bucket.ErrCondition
	case code == "ConditionalRequestConflict":
		return bucket.ErrConflict
	case throttled, status == http.StatusServiceUnavailable, status == http.StatusTooManyRequests:
		return bucket.ErrThrottled
	case status == http.StatusRequestedRangeNotSatisfiable:
		return bucket.ErrShort
	}
	if refusal := refusalOf(status, code, region); refusal != nil {
		return fmt.Errorf("%w (%w)", refusal, err)
	}
	if status >= http.StatusBadRequest {
		if strings.Contains(err.Error(), fullDisk) {
			return fmt.Errorf("%w (%w)", bucket.ErrFull, err)
		}
		return bucket.FaultError{Answer: err}
	}
	if transport, ok := errors.AsType[*url.Error](err); ok {
		return fmt.Errorf("cannot reach the store: check the endpoint and the network (%w)", transport.Err)
	}
	return err
}

// refusalOf returns nil for an answer that a repeat may change.
func refusalOf(status int, code, region string) error {
	switch {
	case code == "NoSuchBucket":
		return errNoBucket
	case status == http.StatusMovedPermanently, code == "AuthorizationHeaderMalformed", code == "IllegalLocationConstraintException":
		return bucket.Refusal("the bucket is in another region: give --region " + cmp.Or(region, "NAME"))
	case code == "InvalidStorageClass":
		return bucket.ErrClass
	case code == "InvalidObjectState":
		return bucket.ErrArchived
	case status == http.StatusInsufficientStorage, slices.Contains(quotaRefusals, code):
		return bucket.ErrFull
	case slices.Contains(kmsRefusals, code):
		return fmt.Errorf("%w, and that the KMS key exists, is enabled and may be used", bucket.ErrDenied)
	case status == http.StatusForbidden, slices.Contains(s3KeyRefusals, code):
		return bucket.ErrDenied
	case status == http.StatusRequestEntityTooLarge, code == "EntityTooLarge":
		return bucket.ErrTooLarge
	case status == http.StatusRequestTimeout, status == http.StatusConflict, slices.Contains(mishaps, code):
		return nil
	case status/100 == 4 && isBare(status, code): // A proxy answers so while it has no store behind it.
		return nil
	case status/100 == 4, status == http.StatusNotImplemented:
		return errRejected
	}
	return nil
}

// isBare reports whether a reply has no error of S3's in it. The SDK then makes a code of the status, or has none.
func isBare(status int, code string) bool {
	return code == "" || code == strings.ReplaceAll(http.StatusText(status), " ", "") && code != "MethodNotAllowed"
}
