package api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"mime/multipart"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"lengthwise/internal/batch"
	"lengthwise/internal/batch/batchservice"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

const (
	// maxFormBytes bounds the parts of an upload other than its file.
	maxFormBytes     = 64 << 10
	maxFileNameBytes = 512
	// transferBytes is the memory of an upload or a download: a part, and its compressed chunks.
	transferBytes = 2 * batchservice.PartBytes
)

var errFileTooLarge = newError(http.StatusRequestEntityTooLarge, "file_too_large",
	"The file exceeds the limit of %d bytes. Divide it among several batches.", batch.MaxFileBytes)

// uploadForm is the multipart body of an upload. Its fields can precede or follow the file.
type uploadForm struct {
	call    *call
	upload  *batchservice.Upload
	hasFile bool
	name    string
	fields  map[string]string
}

func createFile(call *call) error {
	if call.request.ContentLength > batch.MaxFileBytes+maxFormBytes {
		return errFileTooLarge
	}
	defer call.releaseBody()
	if err := call.reserveBodyBytes(transferBytes); err != nil {
		return err
	}
	ctx := call.request.Context()
	form := &uploadForm{call: call, upload: call.getBatchClient().NewUpload(), fields: map[string]string{}}
	defer form.upload.Discard(context.WithoutCancel(ctx))
	if err := form.readParts(); err != nil {
		return call.convertObjectError(err)
	}
	retention, err := form.checkFields(true)
	if err != nil {
		return err
	}
	file, err := form.upload.Publish(ctx, form.name, retention)
	return call.writeObject(file, call.convertObjectError(err))
}

func (form *uploadForm) readParts() error {
	call := form.call
	parts, err := call.request.MultipartReader()
	if err != nil {
		return batch.NewValueError("Content-Type", call.request.Header.Get("Content-Type"), "multipart/form-data")
	}
	for remainingBytes := int64(maxFormBytes); remainingBytes > 0; {
		part, err := parts.NextPart()
		if err == io.EOF { //nolint:errorlint // A truncated form wraps it.
			_, _ = io.CopyN(io.Discard, call.request.Body, remainingBytes)
			call.hasUnreadBody = false
			return nil
		} else if err != nil {
			return call.newUploadError(err)
		}
		if part.FormName() == "file" && !form.hasFile {
			if err := form.storeFile(part); err != nil {
				return err
			}
			continue
		}
		value, err := io.ReadAll(io.LimitReader(part, remainingBytes))
		if err != nil {
			return call.newUploadError(err)
		}
		if form.fields[part.FormName()] = string(value); part.FormName() == "file" {
			break
		}
		remainingBytes -= int64(len(part.FormName()) + len(value) + 1)
	}
	return openai.NewInvalidRequestError("file", "invalid_value",
		"Expected one part with the name 'file', and at most %d bytes in the other parts.", maxFormBytes)
}

func (form *uploadForm) storeFile(part *multipart.Part) error {
	form.hasFile, form.name = true, strings.ToValidUTF8(cmp.Or(part.FileName(), "upload"), "?")
	if len(form.name) > maxFileNameBytes {
		return batch.NewValueError("file", form.name, "a name of at most 512 bytes")
	}
	if _, err := form.checkFields(false); err != nil {
		return err
	}
	source := &fileReader{call: form.call, part: io.TeeReader(part, batch.LimitLineCount())}
	return form.upload.StoreContent(form.call.request.Context(), source)
}

// checkFields returns the file's retention. Unless isComplete is set, it checks only what has arrived.
func (form *uploadForm) checkFields(isComplete bool) (time.Duration, error) {
	if purpose, exists := form.fields["purpose"]; purpose != batch.PurposeInput && (exists || isComplete) {
		return 0, batch.NewValueError("purpose", purpose, `"batch"`)
	}
	if !isComplete {
		return 0, nil
	}
	if !form.hasFile {
		return 0, openai.NewInvalidRequestError("file", "missing_required_parameter", "The form has no part with the name 'file'.")
	}
	getField := func(name string) string {
		return cmp.Or(form.fields["expires_after["+name+"]"], form.fields["expires_after."+name])
	}
	return batch.ParseRetention("expires_after", getField("anchor"), getField("seconds"), form.call.server.options.FileRetention)
}

// fileReader enforces the limits of a file. Limits.BodyTimeout applies to each part of it.
type fileReader struct {
	call      *call
	part      io.Reader
	byteCount int
}

func (reader *fileReader) Read(buffer []byte) (int, error) {
	call := reader.call
	if reader.byteCount%batchservice.PartBytes == 0 {
		_ = http.NewResponseController(call.writer).SetReadDeadline(time.Now().Add(call.server.options.Limits.BodyTimeout))
	}
	byteCount, err := reader.part.Read(buffer)
	switch reader.byteCount += byteCount; {
	case reader.byteCount > batch.MaxFileBytes:
		return 0, errFileTooLarge
	case err == nil || err == io.EOF:
		return byteCount, err
	default:
		return 0, call.newUploadError(err)
	}
}

func (call *call) newUploadError(err error) error {
	switch {
	case errors.Is(err, batch.ErrTooManyLines):
		return newError(http.StatusRequestEntityTooLarge, "too_many_lines",
			"The file has more than %d lines that are not blank. Divide it among several batches.", batch.MaxLineCount)
	case errors.Is(err, os.ErrDeadlineExceeded):
		return newError(http.StatusRequestTimeout, "body_timeout",
			"Less than %d bytes of the file arrived in %s.", batchservice.PartBytes, call.server.options.Limits.BodyTimeout)
	default:
		return newError(http.StatusBadRequest, "incomplete_body", "Cannot read the multipart form: %.200v.", err)
	}
}

func listFiles(call *call) error {
	selected := files
	if purpose := call.request.URL.Query().Get("purpose"); purpose != "" {
		kinds := map[string][]uint32{batch.PurposeInput: {batch.KindInputFile}, batch.PurposeOutput: {batch.KindOutputFile}}
		selected.kinds = kinds[purpose]
	}
	return selected.listItems(call)
}

// downloadFile aborts the response if a later part cannot be read.
func downloadFile(call *call, id request.ID) error {
	defer call.releaseBody()
	if err := call.reserveBodyBytes(transferBytes); err != nil {
		return err
	}
	ctx, client := call.request.Context(), call.getBatchClient()
	file, err := client.Get(ctx, id, files.kinds...)
	if err != nil {
		return err
	}
	for offset := 0; offset == 0 || offset < int(file.ByteCount); offset += batchservice.PartBytes {
		part, err := client.ReadPart(ctx, file, offset)
		if err != nil {
			return err
		}
		if offset == 0 {
			call.writer.Header().Set("Content-Type", "application/octet-stream")
			call.writer.Header().Set("Content-Length", strconv.FormatUint(file.ByteCount, 10))
			call.writeHeader(http.StatusOK)
		}
		call.extendWriteDeadline()
		if err := call.writeData(part); err != nil {
			return err
		}
	}
	return nil
}

func deleteFile(call *call, id request.ID) error {
	if err := call.getBatchClient().DeleteFile(call.request.Context(), id); err != nil {
		return err
	}
	return call.writeValue(deletion{ID: batch.FormatID(batch.FilePrefix, id), Object: "file", Deleted: true})
}
