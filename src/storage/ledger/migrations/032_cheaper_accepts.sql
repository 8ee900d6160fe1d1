DROP FUNCTION IF EXISTS record_progress;
