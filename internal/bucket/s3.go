package bucket

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	awsconfig "github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/feature/ec2/imds"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
)

const (
	s3Connections    = 1024 // at once, and kept idle
	s3DialTimeout    = 5 * time.Second
	s3HeaderTimeout  = 30 * time.Second // from the end of a request to the start of its reply
	s3RequestTimeout = 2 * time.Minute
	s3MaxObjectBytes = 5 << 30 // the most that one PUT can store
	s3MaxDeleteKeys  = 1000
)

var s3Castagnoli = crc32.MakeTable(crc32.Castagnoli)

// S3Options name a bucket on Amazon S3, or on any store that speaks its protocol.
type S3Options struct {
	URL      string // s3://name, or s3://name/prefix to use part of the bucket
	Endpoint string // such as https://s3.example.com; by default AWS_ENDPOINT_URL, else Amazon's
	Region   string // by default from the environment or the AWS configuration file, else us-east-1

	// AccessKey and SecretKey, if set, replace the keys in the environment and the AWS files.
	AccessKey, SecretKey string
	// Dial, if set, makes the connections.
	Dial func(ctx context.Context, addr string) (net.Conn, error)
}

type s3Bucket struct {
	client *s3.Client
	name   string
	prefix string // empty, or ends in a slash
	label  string // for messages
}

// NewS3 makes no request to the store, and never asks an instance-metadata service for anything.
func NewS3(ctx context.Context, options S3Options) (Bucket, error) {
	path, isS3 := strings.CutPrefix(options.URL, "s3://")
	name, prefix, _ := strings.Cut(path, "/")
	if !isS3 || name == "" {
		return nil, fmt.Errorf("%q does not name a bucket: write s3://name or s3://name/prefix", options.URL)
	}
	if prefix = strings.Trim(prefix, "/"); prefix != "" {
		prefix += "/"
	}
	settings, err := loadAWSSettings(ctx, options)
	if err != nil {
		return nil, err
	}
	b := &s3Bucket{name: name, prefix: prefix, label: options.URL}
	b.client = s3.NewFromConfig(settings, func(o *s3.Options) {
		if o.BaseEndpoint != nil {
			o.UsePathStyle = true
			b.label += " at " + *o.BaseEndpoint
		}
		o.Retryer = aws.NopRetryer{} // SlowDown must reach the caller's back-pressure
		o.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
		o.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
		o.DisableLogOutputChecksumValidationSkipped = true
	})
	return b, nil
}

func loadAWSSettings(ctx context.Context, options S3Options) (aws.Config, error) {
	load := []func(*awsconfig.LoadOptions) error{
		awsconfig.WithEC2IMDSClientEnableState(imds.ClientDisabled),
		awsconfig.WithRegion(options.Region),
		awsconfig.WithHTTPClient(newS3HTTPClient(options.Dial)),
	}
	if options.Endpoint != "" {
		endpoint, err := url.Parse(options.Endpoint)
		if err != nil || endpoint.Host == "" || endpoint.Scheme != "http" && endpoint.Scheme != "https" {
			return aws.Config{}, fmt.Errorf("%q is not an endpoint: write https://host or http://host:port", options.Endpoint)
		}
		load = append(load, awsconfig.WithBaseEndpoint(options.Endpoint))
	}
	if options.AccessKey != "" {
		load = append(load, awsconfig.WithCredentialsProvider(
			credentials.NewStaticCredentialsProvider(options.AccessKey, options.SecretKey, "")))
	}
	settings, err := awsconfig.LoadDefaultConfig(ctx, load...)
	if err != nil {
		return aws.Config{}, fmt.Errorf("read the AWS settings: %w", err)
	}
	settings.Region = cmp.Or(settings.Region, "us-east-1")
	if _, err := settings.Credentials.Retrieve(ctx); err != nil {
		return aws.Config{}, fmt.Errorf("no keys for %s: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, "+
			"or put them in ~/.aws/credentials (%w)", options.URL, err)
	}
	return settings, nil
}

func newS3HTTPClient(dial func(context.Context, string) (net.Conn, error)) *awshttp.BuildableClient {
	if dial == nil {
		dial = func(ctx context.Context, addr string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		}
	}
	return awshttp.NewBuildableClient().WithTimeout(s3RequestTimeout).WithTransportOptions(func(t *http.Transport) {
		t.MaxConnsPerHost, t.MaxIdleConnsPerHost, t.MaxIdleConns = s3Connections, s3Connections, s3Connections
		t.ResponseHeaderTimeout = s3HeaderTimeout
		t.DialContext = func(ctx context.Context, _, addr string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, s3DialTimeout)
			defer cancel()
			return dial(ctx, addr)
		}
	})
}

func (b *s3Bucket) String() string { return b.label }

// Put signs the body's CRC-32C in place of its SHA-256, which would cost over ten times as much to compute.
func (b *s3Bucket) Put(ctx context.Context, key string, data []byte, only Condition) (ETag, error) {
	sum := binary.BigEndian.AppendUint32(nil, crc32.Checksum(data, s3Castagnoli))
	in := &s3.PutObjectInput{
		Bucket:         &b.name,
		Key:            new(b.prefix + key),
		Body:           bytes.NewReader(data),
		ContentLength:  new(int64(len(data))),
		ChecksumCRC32C: new(base64.StdEncoding.EncodeToString(sum)),
	}
	if only.Absent {
		in.IfNoneMatch = new("*")
	}
	if only.Match != "" {
		in.IfMatch = new(string(only.Match))
	}
	out, err := b.client.PutObject(ctx, in, s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware))
	if err != nil {
		err = explainS3(err)
		if errors.Is(err, ErrNotFound) && only.Match != "" {
			err = ErrCondition
		}
		return "", b.failed("put", key, err)
	}
	return ETag(aws.ToString(out.ETag)), nil
}

// Get checks a whole object against the checksum that it was stored with. S3 has no checksum for a range.
func (b *s3Bucket) Get(ctx context.Context, key string, part Range) ([]byte, ETag, error) {
	in := &s3.GetObjectInput{Bucket: &b.name, Key: new(b.prefix + key)}
	switch {
	case part == Range{}:
		in.ChecksumMode = types.ChecksumModeEnabled
	case part.Offset < 0 || part.Length <= 0:
		return nil, "", b.failed("get", key, fmt.Errorf("%d bytes at %d are no range", part.Length, part.Offset))
	default:
		in.Range = new(fmt.Sprintf("bytes=%d-%d", part.Offset, part.Offset+part.Length-1))
	}
	out, err := b.client.GetObject(ctx, in)
	if err != nil {
		return nil, "", b.failed("get", key, explainS3(err))
	}
	defer out.Body.Close()
	data, err := readS3Body(out, part)
	if err != nil {
		return data, "", b.failed("get", key, err)
	}
	return data, ETag(aws.ToString(out.ETag)), nil
}

func readS3Body(out *s3.GetObjectOutput, part Range) ([]byte, error) {
	if out.ContentLength == nil || *out.ContentLength < 0 || *out.ContentLength > s3MaxObjectBytes {
		return nil, errors.New("the reply states no usable length")
	}
	if part != (Range{}) {
		var first, last, size int64
		got := aws.ToString(out.ContentRange)
		_, err := fmt.Sscanf(got, "bytes %d-%d/%d", &first, &last, &size)
		if err == nil && size < part.Offset+part.Length {
			return nil, ErrShort
		}
		if err != nil || first != part.Offset || last-first+1 != part.Length || *out.ContentLength != part.Length {
			return nil, fmt.Errorf("asked for %d bytes at %d, and got the range %q", part.Length, part.Offset, got)
		}
	}
	data := make([]byte, *out.ContentLength)
	if _, err := io.ReadFull(out.Body, data); err != nil {
		return nil, fmt.Errorf("read the body: %w", err)
	}
	// The SDK reports a wrong checksum in place of the end of the body.
	if _, err := io.Copy(io.Discard, out.Body); err != nil {
		return data, fmt.Errorf("%w (%w)", ErrChecksum, err)
	}
	return data, nil
}

func (b *s3Bucket) Delete(ctx context.Context, keys []string) error {
	if len(keys) == 0 {
		return nil
	}
	what := fmt.Sprintf("%d keys", len(keys))
	if len(keys) > s3MaxDeleteKeys {
		return b.failed("delete", what, fmt.Errorf("one request takes at most %d", s3MaxDeleteKeys))
	}
	objects := make([]types.ObjectIdentifier, len(keys))
	for i, key := range keys {
		objects[i].Key = new(b.prefix + key)
	}
	out, err := b.client.DeleteObjects(ctx, &s3.DeleteObjectsInput{
		Bucket: &b.name, Delete: &types.Delete{Objects: objects, Quiet: new(true)},
	})
	if err != nil {
		return b.failed("delete", what, explainS3(err))
	}
	for _, kept := range out.Errors {
		cause := explainS3(&smithy.GenericAPIError{Code: aws.ToString(kept.Code), Message: aws.ToString(kept.Message)})
		if !errors.Is(cause, ErrNotFound) {
			return b.failed("delete", strings.TrimPrefix(aws.ToString(kept.Key), b.prefix), cause)
		}
	}
	return nil
}

func (b *s3Bucket) List(ctx context.Context, prefix, after string) ([]Object, bool, error) {
	in := &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: new(b.prefix + prefix)}
	if after != "" {
		in.StartAfter = new(b.prefix + after)
	}
	for {
		out, err := b.client.ListObjectsV2(ctx, in)
		if err != nil {
			return nil, false, b.failed("list", prefix+"*", explainS3(err))
		}
		more := aws.ToBool(out.IsTruncated)
		// A versioned bucket can answer with an empty page of delete markers, which has no key to carry on after.
		if more && len(out.Contents) == 0 && out.NextContinuationToken != nil {
			in.ContinuationToken = out.NextContinuationToken
			continue
		}
		page := make([]Object, len(out.Contents))
		for i, object := range out.Contents {
			page[i] = Object{Key: strings.TrimPrefix(aws.ToString(object.Key), b.prefix), Size: aws.ToInt64(object.Size)}
		}
		return page, more, nil
	}
}

func (b *s3Bucket) failed(verb, what string, cause error) error {
	return fmt.Errorf("%s %s in %s: %w", verb, what, b.label, cause)
}

// explainS3 turns the SDK's error into one of this package's, or into one that names the cure.
func explainS3(err error) error {
	var status int
	if reply, ok := errors.AsType[*awshttp.ResponseError](err); ok {
		status = reply.HTTPStatusCode()
	}
	var code string
	if api, ok := errors.AsType[smithy.APIError](err); ok {
		code, err = api.ErrorCode(), api
	}
	switch {
	case code == "NoSuchKey":
		return ErrNotFound
	case status == http.StatusPreconditionFailed, code == "ConditionalRequestConflict":
		return ErrCondition
	case code == "SlowDown", status == http.StatusServiceUnavailable, status == http.StatusTooManyRequests:
		return ErrThrottled
	case code == "NoSuchBucket":
		return errors.New("the store has no such bucket: check its name, or create it")
	case status == http.StatusForbidden, code == "AccessDenied":
		return fmt.Errorf("%w (%w)", ErrDenied, err)
	case status == http.StatusRequestedRangeNotSatisfiable:
		return ErrShort
	}
	if transport, ok := errors.AsType[*url.Error](err); ok {
		return fmt.Errorf("cannot reach the store: check the endpoint and the network (%w)", transport.Err)
	}
	return err
}
